// The ownership of sockets, across threads and fork.
#include "internal.h"

#include <poll.h>
#include <sys/socket.h>

// Beyond these limits, a released connection is closed.
enum { MAX_IDLE_CONNECTIONS = 64, MAX_IDLE_BUFFER_BYTES = 2 << 20 };

pthread_mutex_t state_mutex = PTHREAD_MUTEX_INITIALIZER;

// Every open socket is in this list whenever state_mutex is free.
static LIST_HEAD(connection_list, connection) process_connections;

static void lock_state(void) { pthread_mutex_lock(&state_mutex); }

static void unlock_state(void) { pthread_mutex_unlock(&state_mutex); }

// A child that kept a socket could take its parent's reply, or keep a dead parent's barrier arrival alive.
static void close_inherited_sockets(void) {
  for (struct connection *connection = LIST_FIRST(&process_connections); connection;
       connection = LIST_NEXT(connection, process_link)) {
    if (connection->socket >= 0) close(connection->socket);
    connection->socket = -1;
  }
  unlock_state();
}

__attribute__((constructor)) static void register_fork_handlers(void) {
  pthread_atfork(lock_state, unlock_state, close_inherited_sockets);
}

struct connection *create_connection(struct endpoint *endpoint) {
  struct connection *connection = NULL;
  lock_state();
  int descriptor = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor >= 0) {
    connection = allocate_zeroed(sizeof *connection);
    connection->endpoint = endpoint;
    connection->socket = descriptor;
    LIST_INSERT_HEAD(&process_connections, connection, process_link);
  }
  unlock_state();
  return connection;
}

void destroy_connection(struct connection *connection) {
  lock_state();
  LIST_REMOVE(connection, process_link);
  if (connection->socket >= 0) close(connection->socket);
  unlock_state();
  free(connection->input.data);
  free(connection->output.data);
  free(connection);
}

struct connection *take_idle_connection(struct endpoint *endpoint) {
  for (;;) {
    lock_state();
    struct connection *connection = endpoint->idle;
    if (connection) {
      endpoint->idle = connection->next_idle;
      endpoint->idle_count--;
    }
    unlock_state();
    if (!connection || connection->socket >= 0) return connection;
    destroy_connection(connection);
  }
}

void release_connection(struct connection *connection) {
  struct endpoint *endpoint = connection->endpoint;
  bool is_small = connection->input.capacity + connection->output.capacity <= MAX_IDLE_BUFFER_BYTES;
  lock_state();
  bool is_kept = connection->is_reusable && is_small && endpoint->idle_count < MAX_IDLE_CONNECTIONS;
  if (is_kept) {
    connection->next_idle = endpoint->idle;
    endpoint->idle = connection;
    endpoint->idle_count++;
  }
  unlock_state();
  if (is_kept) return;
  // After a broker's restart, each idle connection would cost an attempt and a backoff.
  if (!is_connection_open(connection)) close_idle_connections(endpoint);
  destroy_connection(connection);
}

bool is_connection_open(const struct connection *connection) {
  return poll(&(struct pollfd){.fd = connection->socket, .events = POLLRDHUP}, 1, 0) <= 0;
}

void close_idle_connections(struct endpoint *endpoint) {
  for (struct connection *connection; (connection = take_idle_connection(endpoint));) destroy_connection(connection);
}

void interrupt_connections(const struct endpoint *endpoint) {
  lock_state();
  for (struct connection *connection = LIST_FIRST(&process_connections); connection;
       connection = LIST_NEXT(connection, process_link)) {
    if (connection->endpoint == endpoint) shutdown(connection->socket, SHUT_RDWR);
  }
  unlock_state();
}
