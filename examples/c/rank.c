// Each rank publishes its address with a fence, which waits for the others, and lists all addresses.
// Usage: ROOTCAST_ENDPOINT=SOCKET rank PREFIX RANK SIZE
#include <rootcast.h>

#include <stdio.h>
#include <stdlib.h>

static void exit_on_error(rootcast_status status) {
  if (status == ROOTCAST_OK) return;
  fprintf(stderr, "%s\n", rootcast_get_error()->message);
  exit(rootcast_is_retryable(status) ? 75 : 2);
}

int main(int argc, char **argv) {
  if (argc != 4) {
    fprintf(stderr, "usage: %s PREFIX RANK SIZE\n", argv[0]);
    return 2;
  }
  const char *prefix = argv[1];
  int rank = atoi(argv[2]), size = atoi(argv[3]);
  rootcast_client *client;
  exit_on_error(rootcast_dial(NULL, NULL, &client));
  rootcast_session *session = rootcast_new_session(client);

  char key[2048], name[2048], address[64];
  snprintf(key, sizeof key, "%saddress/%d", prefix, rank);
  snprintf(address, sizeof address, "node%d:29500", rank);
  snprintf(name, sizeof name, "%spublished", prefix);
  rootcast_operation put = {.kind = ROOTCAST_PUT, .key = rootcast_wrap_string(key), .value = rootcast_wrap_string(address)};
  exit_on_error(rootcast_fence(session, rootcast_wrap_string(name), rank, size, &put, 1, NULL, NULL));

  rootcast_result result;
  snprintf(key, sizeof key, "%saddress/", prefix);
  exit_on_error(rootcast_list(session, rootcast_wrap_string(key), 0, NULL, &result));
  printf("rank %d sees", rank);
  for (size_t index = 0; index < result.entry_count; index++) printf(" %s", result.entries[index].value.data);
  printf("\n");

  rootcast_free_result(&result);
  rootcast_free_session(session);
  rootcast_free_client(client);
  return 0;
}
