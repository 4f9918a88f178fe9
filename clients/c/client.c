// The life of a client.
#include "internal.h"

#include <sys/socket.h>

static rootcast_status parse_endpoints(const char *text, rootcast_client *client) {
  for (size_t index = 0; index < client->endpoint_count; index++) {
    struct sockaddr_un *address = &client->endpoints[index].address;
    rootcast_bytes path = {text, strcspn(text, ",")};
    if (path.size == 0 || path.size >= sizeof address->sun_path) {
      return set_error(ROOTCAST_INVALID_ARGUMENT, "endpoint %s has %zu bytes: expected a Unix socket path of 1 to %zu bytes",
                       quote_bytes(path).text, path.size, sizeof address->sun_path - 1);
    }
    address->sun_family = AF_UNIX;
    memcpy(address->sun_path, path.data, path.size);
    text += path.size + 1;
  }
  return ROOTCAST_OK;
}

static rootcast_status connect_client(rootcast_client *client, const rootcast_options *options) {
  rootcast_session session = {.client = client};
  struct call call;
  RETURN_IF_ERROR(start_call(&call, &session, options));
  struct request request = {.call = &call};
  while (start_attempt(&request)) continue; // an attempt that sends nothing succeeds
  return request.status;
}

rootcast_status rootcast_dial(const char *endpoints, const rootcast_options *options, rootcast_client **client) {
  REQUIRE_POINTER(client);
  *client = NULL;
  if (!endpoints) endpoints = getenv("ROOTCAST_ENDPOINT");
  if (!endpoints)
    return set_error(ROOTCAST_INVALID_ARGUMENT, "no endpoint: pass the path of a broker's Unix socket, or set ROOTCAST_ENDPOINT");
  size_t endpoint_count = 1;
  for (const char *next = endpoints; *next; next++) endpoint_count += *next == ',';
  rootcast_client *created = allocate_zeroed(sizeof *created + endpoint_count * sizeof(struct endpoint));
  created->endpoint_count = endpoint_count;
  const char *lease_text = getenv("ROOTCAST_LEASE");
  if (lease_text) rootcast_parse_token(lease_text, &created->inherited_lease); // a failure leaves it zero
  rootcast_status status = parse_endpoints(endpoints, created);
  if (status == ROOTCAST_OK) status = connect_client(created, options);
  if (status == ROOTCAST_OK) {
    *client = created;
  } else {
    rootcast_free_client(created);
  }
  return status;
}

void rootcast_close_client(rootcast_client *client) {
  if (!client) return;
  if (!client->is_closed) drain_contenders(client);
  client->is_closed = true;
  for (size_t index = 0; index < client->endpoint_count; index++) {
    close_idle_connections(&client->endpoints[index]);
    interrupt_connections(&client->endpoints[index]);
  }
}

void rootcast_free_client(rootcast_client *client) {
  rootcast_close_client(client);
  if (client) join_removals(client);
  free(client);
}
