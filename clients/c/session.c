// Sessions and tokens.
#include "internal.h"

#include <errno.h>

enum { STORE_DIGIT_COUNT = 16 };

char *rootcast_format_token(rootcast_token token, char text[ROOTCAST_TOKEN_BYTES]) {
  if (text) snprintf(text, ROOTCAST_TOKEN_BYTES, "%016" PRIx64 ".%" PRIu64, token.store, token.version);
  return text;
}

rootcast_status rootcast_parse_token(const char *text, rootcast_token *token) {
  REQUIRE_POINTER(text);
  REQUIRE_POINTER(token);
  if (strspn(text, "0123456789abcdefABCDEF") == STORE_DIGIT_COUNT && text[STORE_DIGIT_COUNT] == '.') {
    const char *version = text + STORE_DIGIT_COUNT + 1;
    errno = 0;
    *token = (rootcast_token){strtoull(text, NULL, 16), strtoull(version, NULL, 10)};
    if (errno == 0 && token->store != 0 && *version && !version[strspn(version, "0123456789")]) return ROOTCAST_OK;
  }
  *token = (rootcast_token){0};
  return set_error(ROOTCAST_INVALID_ARGUMENT, "malformed token %s: expected <nonzero store ID, 16 hex digits>.<version>",
                   quote_bytes(rootcast_wrap_string(text)).text);
}

rootcast_status check_token(rootcast_token token) {
  if (token.store != 0) return ROOTCAST_OK;
  char text[ROOTCAST_TOKEN_BYTES];
  return set_error(ROOTCAST_INVALID_ARGUMENT, "token %s names no store", rootcast_format_token(token, text));
}

rootcast_status check_store(rootcast_token token, uint64_t store) {
  if (token.store == 0 || token.store == store) return ROOTCAST_OK;
  char text[ROOTCAST_TOKEN_BYTES];
  return set_error(ROOTCAST_WRONG_STORE, "token %s does not belong to store %016" PRIx64, rootcast_format_token(token, text),
                   store);
}

rootcast_session *rootcast_new_session(rootcast_client *client) {
  if (!client) return NULL;
  rootcast_session *session = allocate_zeroed(sizeof *session);
  session->client = client;
  return session;
}

void rootcast_free_session(rootcast_session *session) {
  if (session) free_rounds(session);
  free(session);
}

rootcast_token rootcast_get_token(const rootcast_session *session) {
  if (!session) return (rootcast_token){0};
  pthread_mutex_lock(&state_mutex);
  rootcast_token token = session->token;
  pthread_mutex_unlock(&state_mutex);
  return token;
}

rootcast_status advance_session(rootcast_session *session, rootcast_token token) {
  pthread_mutex_lock(&state_mutex);
  if (session->token.store == 0) session->token.store = token.store;
  rootcast_status status = check_store(token, session->token.store);
  if (status == ROOTCAST_OK) session->token.version = MAX(session->token.version, token.version);
  pthread_mutex_unlock(&state_mutex);
  return status;
}

// Keeps a token of another store from binding a new session, if a connection shows the broker's store.
static rootcast_status check_connected_store(rootcast_client *client, rootcast_token token) {
  struct connection *connection = take_idle_connection(&client->endpoints[atomic_load(&client->preferred_index)]);
  if (!connection) return ROOTCAST_OK;
  rootcast_status status = check_store(token, connection->store);
  if (status != ROOTCAST_OK && !is_connection_open(connection)) status = ROOTCAST_OK;
  release_connection(connection);
  return status;
}

rootcast_status rootcast_observe(rootcast_session *session, rootcast_token token) {
  REQUIRE_POINTER(session);
  RETURN_IF_ERROR(check_token(token));
  RETURN_IF_ERROR(check_connected_store(session->client, token));
  RETURN_IF_ERROR(advance_session(session, token));
  session->is_established = true;
  return ROOTCAST_OK;
}
