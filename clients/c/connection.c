// The exchange of frames on one connection.
#include "internal.h"

#include <endian.h>
#include <errno.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>

// How long after a request's Timeout its reply is awaited.
#define REPLY_GRACE (REPLY_MARGIN_TICKS * WATCHDOG_INTERVAL)

enum { HELLO_REVISION_FLAGS = 0xe8, MIN_READ_BYTES = 4096, PROBE_ID = 1 };

static void fail_attempt(struct request *request, rootcast_status status, const char *reason) {
  request->connection->is_reusable = false;
  request->status = set_error(status, "endpoint \"%s\": %s", request->connection->endpoint->address.sun_path, reason);
}

void abandon_attempt(struct request *request, const char *reason) { fail_attempt(request, ROOTCAST_UNAVAILABLE, reason); }

static void record_activity(struct request *request) {
  request->silent_tick_count = 0;
  request->activity_time = read_clock();
  request->next_tick_time = request->activity_time + WATCHDOG_INTERVAL;
}

// Reports whether the broker has been silent across abandoned attempts, so that no call's timeout matters.
static bool is_endpoint_silent(const struct endpoint *endpoint, int64_t now) {
  int64_t start_time = endpoint->silence_start_time;
  return start_time != 0 && now - start_time >= MAX_SILENT_TICKS * WATCHDOG_INTERVAL;
}

// Abandons an attempt that waits for its broker. If that is silent, later calls start at the next endpoint.
static void abandon_wait(struct request *request, const char *reason) {
  rootcast_client *client = request->call->session->client;
  struct endpoint *endpoint = request->connection->endpoint;
  size_t index = endpoint - client->endpoints;
  int64_t no_time = 0;
  atomic_compare_exchange_strong(&endpoint->silence_start_time, &no_time, request->activity_time);
  if (is_endpoint_silent(endpoint, read_clock()))
    atomic_compare_exchange_strong(&client->preferred_index, &index, (index + 1) % client->endpoint_count);
  abandon_attempt(request, reason);
}

// MAX_SILENT_TICKS end an attempt that has a fallback. A probe is sent after the first.
// Counts ticks and not time, so that a pause of this process does not look like a silent broker.
static bool check_liveness(struct request *request, int64_t now) {
  if (now < request->next_tick_time) return true;
  request->next_tick_time = now + WATCHDOG_INTERVAL;
  size_t endpoint_count = request->call->session->client->endpoint_count;
  if (endpoint_count == 1) return true;
  request->silent_tick_count++;
  bool is_reply_overdue = request->reply_type == TYPE_WELCOME || request->silent_tick_count > 1;
  if (is_reply_overdue && request->failure_count == 0 && is_endpoint_silent(request->connection->endpoint, now)) return false;
  // Each pass over the endpoints allows a longer handshake, so that slow brokers remain reachable.
  if (request->reply_type == TYPE_WELCOME)
    return (size_t)request->silent_tick_count < MAX_SILENT_TICKS * (1 + request->failure_count / endpoint_count);
  if (request->silent_tick_count > 1 || !request->was_sent) return request->silent_tick_count < MAX_SILENT_TICKS;
  // An eventual read of no keys, with a timeout of 127 ms.
  static const char probe[] = {6, 0, 0, 0, TYPE_READ, PROBE_ID, 127, MODE_AT_LEAST, 0, 0};
  return send(request->connection->socket, probe, sizeof probe, MSG_NOSIGNAL) == sizeof probe;
}

// Returns false if the attempt has failed. Timeouts are checked before the wait, so that I/O is tried after a pause of this
// process.
static bool wait_for_socket(struct request *request, short events, int64_t until) {
  int64_t now = read_clock();
  if (has_call_ended(request->call) || now > request->start_time + request->timeout + REPLY_GRACE) {
    abandon_wait(request, "no reply within the timeout");
  } else if (!check_liveness(request, now)) {
    abandon_wait(request, "the broker is silent");
  } else {
    wait_for_events(request->call, request->connection->socket, events, MIN(until, request->next_tick_time));
    if (!request->call->is_canceled && !request->call->is_preempted) return true;
    abandon_wait(request, "the call was canceled");
  }
  return false;
}

static struct buffer *begin_header(struct request *request, message_type type, uint64_t id, message_type reply_type) {
  struct buffer *output = &request->connection->output;
  request->frame_offset = output->size;
  append_raw(output, (const char[LENGTH_BYTES]){0}, LENGTH_BYTES);
  append_uint(output, type);
  append_uint(output, id);
  request->reply_type = reply_type;
  request->was_sent = request->was_refused = false;
  return output;
}

static void finish_frame(const struct request *request) {
  struct buffer *output = &request->connection->output;
  uint32_t length = htole32(output->size - request->frame_offset - LENGTH_BYTES);
  memcpy(output->data + request->frame_offset, &length, LENGTH_BYTES);
}

struct buffer *begin_pipelined_frame(struct request *request, message_type type, message_type reply_type, size_t frame_index) {
  // A broker remembers an arrival's ID for a while after its reply, so no request repeats one.
  struct connection *connection = request->connection;
  connection->request_id = MAX(connection->request_id, PROBE_ID) + 1;
  if (frame_index > 0) {
    finish_frame(request);
  } else {
    connection->output.size = 0;
    request->first_id = connection->request_id;
  }
  struct buffer *output = begin_header(request, type, connection->request_id, reply_type);
  append_uint(output, (request->timeout + MILLISECOND - 1) / MILLISECOND);
  return output;
}

struct buffer *begin_frame(struct request *request, message_type type, message_type reply_type) {
  return begin_pipelined_frame(request, type, reply_type, 0);
}

struct buffer *begin_one_way_frame(struct request *request, message_type type, uint64_t id) {
  request->connection->output.size = 0;
  return begin_header(request, type, id, TYPE_ERROR);
}

bool send_frame(struct request *request) {
  struct connection *connection = request->connection;
  struct buffer *output = &connection->output;
  finish_frame(request);
  record_activity(request);
  for (size_t offset = 0; offset < output->size;) {
    ssize_t size = send(connection->socket, output->data + offset, output->size - offset, MSG_NOSIGNAL);
    if (size >= 0) {
      offset += size;
      record_activity(request);
    } else if (errno != EAGAIN) {
      abandon_attempt(request, strerror(errno));
      return false;
    } else if (!wait_for_socket(request, POLLOUT, NEVER)) {
      return false;
    }
  }
  request->was_sent = true;
  return true;
}

// Returns the size, prefix included, of the next frame, or LENGTH_BYTES until its prefix is complete.
static uint64_t peek_frame_size(const struct connection *connection) {
  uint32_t length = 0;
  if (connection->input.size - connection->input_offset >= LENGTH_BYTES)
    memcpy(&length, connection->input.data + connection->input_offset, LENGTH_BYTES);
  return (uint64_t)le32toh(length) + LENGTH_BYTES;
}

// Reports whether frame ends the attempt.
static bool handle_frame(struct request *request, struct decoder frame) {
  uint64_t type = take_uint(&frame), id = take_uint(&frame);
  if (id == PROBE_ID) return false;
  bool is_expected_id = id >= request->first_id && id <= request->connection->request_id;
  request->reply_index = id - request->first_id;
  request->status = ROOTCAST_OK;
  if (type == TYPE_ERROR) {
    uint64_t code = take_uint(&frame);
    rootcast_bytes message = take_bytes(&frame);
    require_valid(&frame, code != ROOTCAST_OK && code <= UINT8_MAX);
    request->status = set_error((rootcast_status)code, "%.*s", (int)message.size, message.data);
    // Except in the handshake, an Error with ID 0 closes the connection and does not answer the request.
    request->was_refused = !frame.has_failed && is_expected_id;
    if (!request->was_refused) abandon_attempt(request, last_error.message);
  } else if (type != request->reply_type || !is_expected_id) {
    abandon_attempt(request, "the reply has an unexpected type or ID");
  }
  request->reply = frame;
  return true;
}

static bool receive_input(struct request *request, size_t frame_size) {
  struct connection *connection = request->connection;
  struct buffer *input = &connection->input;
  reserve_capacity(input, MAX(frame_size, MIN_READ_BYTES));
  input->size -= connection->input_offset;
  if (connection->input_offset > 0) memmove(input->data, input->data + connection->input_offset, input->size);
  connection->input_offset = 0;
  ssize_t size = recv(connection->socket, input->data + input->size, input->capacity - input->size, 0);
  if (size > 0) {
    input->size += size;
    if (connection->endpoint->silence_start_time != 0) connection->endpoint->silence_start_time = 0;
    record_activity(request);
  } else if (size == 0 || errno != EAGAIN) {
    abandon_attempt(request, size == 0 ? "the broker closed the connection" : strerror(errno));
    return false;
  }
  return true;
}

bool await_reply(struct request *request, int64_t until) {
  struct connection *connection = request->connection;
  for (;;) {
    uint64_t size = peek_frame_size(connection);
    if (size > LENGTH_BYTES + MAX_FRAME_BYTES) {
      fail_attempt(request, request->reply_type == TYPE_WELCOME ? ROOTCAST_INVALID_ARGUMENT : ROOTCAST_UNAVAILABLE,
                   "the server speaks another protocol: expected a broker's --socket, not its --resp-socket");
      return true;
    }
    if (size <= connection->input.size - connection->input_offset) {
      rootcast_bytes frame = {connection->input.data + connection->input_offset + LENGTH_BYTES, size - LENGTH_BYTES};
      connection->input_offset += size;
      if (handle_frame(request, (struct decoder){.rest = frame})) return true;
    } else if (read_clock() >= until) {
      return false;
    } else if (!wait_for_socket(request, POLLIN, until) || !receive_input(request, size)) {
      return true;
    }
  }
}

bool exchange_frames(struct request *request) {
  return send_frame(request) && await_reply(request, NEVER) && request->status == ROOTCAST_OK;
}

static bool exchange_hello(struct request *request) {
  // The ID of Hello is the client's revision, and that of its reply is 0.
  request->first_id = 0;
  struct buffer *hello = begin_header(request, TYPE_HELLO, REVISION, TYPE_WELCOME);
  append_uint(hello, PROTOCOL_VERSION);
  append_uint(hello, HELLO_REVISION_FLAGS);
  append_raw(hello, (const char[3]){0}, 3); // no Since and no Filter
  // A broker may refuse and close before it reads Hello, so the read reports every failure.
  send_frame(request);
  await_reply(request, NEVER);
  if (request->status != ROOTCAST_OK) return false;
  struct connection *connection = request->connection;
  struct decoder *reply = &request->reply;
  connection->store = take_uint(reply);
  connection->version = take_uint(reply);
  take_raw(reply, 32); // Root.Hash
  connection->log_index = take_uint(reply);
  connection->log_index_time = read_clock();
  take_uint(reply);  // QuorumAge
  take_bytes(reply); // Leader
  connection->revision = take_uint(reply);
  if (reply->rest.size > 0) {
    take_raw(reply, 3); // an empty Succession
    connection->merger_id = take_uint(reply);
  }
  if (connection->revision < OLDEST_CLIENT_REVISION) {
    fail_attempt(request, ROOTCAST_INVALID_ARGUMENT,
                 "the broker runs a release before 0.8.0: stop every member and broker, "
                 "install release 0.9.0 or later on all of them, and start them again");
  } else if (connection->store == 0) {
    abandon_attempt(request, "the broker has no root from a member yet");
  } else {
    connection->is_reusable = true;
    connection->endpoint->was_welcomed = true;
  }
  return connection->is_reusable;
}

bool dial_endpoint(struct request *request, struct endpoint *endpoint) {
  request->connection = create_connection(endpoint);
  if (!request->connection) {
    request->status = set_error(ROOTCAST_UNAVAILABLE, "create a socket: %s", strerror(errno));
    return false;
  }
  if (connect(request->connection->socket, (struct sockaddr *)&endpoint->address, sizeof endpoint->address) == 0)
    return exchange_hello(request);
  int cause = errno;
  struct stat file;
  // An absent socket may belong to a broker that is starting. Another kind of file cannot.
  if (stat(endpoint->address.sun_path, &file) == 0 && !S_ISSOCK(file.st_mode)) {
    fail_attempt(request, ROOTCAST_INVALID_ARGUMENT, "not a socket: expected the path of a broker's Unix socket");
  } else {
    fail_attempt(request, cause == EACCES || cause == EPERM ? ROOTCAST_PERMISSION_DENIED : ROOTCAST_UNAVAILABLE, strerror(cause));
  }
  return false;
}
