// Deadlines, retries and failover, by the rules of internal/client/retry.
#include "internal.h"

#include <poll.h>

_Thread_local int cancellation_descriptor = -1;
_Thread_local atomic_bool is_thread_waiting;

rootcast_status start_call(struct call *call, rootcast_session *session, const rootcast_options *options) {
  *call = (struct call){.session = session};
  REQUIRE_POINTER(session);
  if (options) call->options = *options;
  int64_t timeout_ms = call->options.timeout_ms != 0 ? call->options.timeout_ms : ROOTCAST_DEFAULT_TIMEOUT_MS;
  if (timeout_ms < 0) return set_error(ROOTCAST_INVALID_ARGUMENT, "timeout of %" PRId64 " ms is negative", timeout_ms);
  call->deadline = timeout_ms < NEVER / MILLISECOND ? read_clock() + timeout_ms * MILLISECOND : NEVER;
  return check_freshness(&call->options);
}

bool has_call_ended(const struct call *call) {
  return call->is_canceled || call->is_interrupted || call->is_preempted || call->session->client->is_closed ||
         read_clock() >= call->deadline;
}

static void check_cancellation(struct call *call) {
  call->cancellation_check_time = read_clock() + WATCHDOG_INTERVAL;
  if (!call->is_canceled && call->options.should_cancel) call->is_canceled = call->options.should_cancel(call->options.context);
}

void wait_for_events(struct call *call, int socket, short events, int64_t until) {
  int64_t now = read_clock();
  if (call->cancellation_check_time == 0) call->cancellation_check_time = now + WATCHDOG_INTERVAL;
  int64_t duration = MIN(until, call->deadline) - now;
  struct timespec timeout = convert_to_timespec(MAX(duration, 0));
  int interrupting_socket = call->interrupting_connection ? call->interrupting_connection->socket : -1;
  struct pollfd sockets[] = {{.fd = socket, .events = events},
                             {.fd = interrupting_socket, .events = POLLIN},
                             {.fd = call->has_cancellation_event ? -1 : cancellation_descriptor, .events = POLLIN}};
  bool was_waiting = atomic_exchange_explicit(&is_thread_waiting, true, memory_order_relaxed);
  bool has_event = ppoll(sockets, 3, &timeout, NULL) > 0;
  if (sockets[2].revents != 0) call->has_cancellation_event = true;
  if (!has_event || sockets[2].revents != 0 || read_clock() >= call->cancellation_check_time) check_cancellation(call);
  atomic_store_explicit(&is_thread_waiting, was_waiting, memory_order_relaxed);
  if (sockets[1].revents != 0) call->is_interrupted = true;
}

void record_failure(struct call *call, rootcast_status status) {
  // An attempt that the end of the call interrupted says less than any earlier one.
  if (call->last_status != ROOTCAST_OK && has_call_ended(call)) return;
  call->last_status = status;
  strcpy(call->last_message, last_error.message);
}

rootcast_status describe_call_end(const struct call *call) {
  if (call->session->client->is_closed) return set_error(ROOTCAST_CLOSED, "the client was closed");
  if (call->is_canceled) return set_error(ROOTCAST_CANCELED, "should_cancel returned true");
  if (call->last_status == ROOTCAST_OK) return set_error(ROOTCAST_UNAVAILABLE, "the timeout passed before a request was sent");
  strcpy(last_error.message, call->last_message);
  last_error.are_writes_applied = false;
  extend_error(" (the call's timeout passed)");
  return call->last_status;
}

void sleep_before_retry(struct call *call, int64_t *backoff) {
  *backoff = MIN(MAX(2 * *backoff, MIN_BACKOFF), MAX_BACKOFF);
  if (!has_call_ended(call)) wait_for_events(call, -1, 0, read_clock() + *backoff - draw_below(*backoff / 2));
}

// Each failure moves this request, and no other, to the next endpoint.
static size_t get_endpoint_index(const struct request *request) {
  return (request->first_index + request->failure_count) % request->call->session->client->endpoint_count;
}

// Releases the connection. Unless is_final, it then prepares the next attempt and returns true.
static bool finish_attempt(struct request *request, bool is_final) {
  if (request->connection) release_connection(request->connection);
  request->connection = NULL;
  if (request->status == ROOTCAST_OK && request->failure_count > 0)
    request->call->session->client->preferred_index = get_endpoint_index(request);
  if (is_final) return false;
  record_failure(request->call, request->status);
  // A slow link makes progress only with a longer timeout.
  if (read_clock() - request->start_time > request->base_timeout / 2) {
    request->base_timeout = MIN(2 * request->base_timeout, MAX_ATTEMPT_TIMEOUT);
    request->backoff = 0;
  }
  request->failure_count++;
  sleep_before_retry(request->call, &request->backoff);
  return true;
}

static bool acquire_connection(struct request *request) {
  struct endpoint *endpoint = &request->call->session->client->endpoints[get_endpoint_index(request)];
  struct connection *idle = request->connection = take_idle_connection(endpoint);
  if (idle && (!request->needs_log_index || read_clock() - idle->log_index_time <= MAX_LOG_INDEX_TIME)) return true;
  // A new connection's handshake has a recent index.
  request->start_time = read_clock();
  request->timeout = HANDSHAKE_TIMEOUT;
  request->was_sent = false;
  bool is_connected = dial_endpoint(request, endpoint);
  if (!idle) return is_connected;
  if (is_connected || !is_connection_open(idle)) {
    destroy_connection(idle);
    return is_connected;
  }
  bool is_broker_silent = request->was_sent && !request->was_refused && is_connection_open(request->connection);
  if (is_broker_silent) {
    release_connection(idle);
    return false;
  }
  // A failed dial is no sign of a pause, and the broker checks the index itself.
  if (request->connection) destroy_connection(request->connection);
  request->connection = idle;
  return true;
}

int64_t limit_timeout(const struct request *request, int64_t timeout) {
  int64_t remaining = request->call->deadline - request->start_time;
  remaining -= MIN(remaining / 5, MAX_REPLY_MARGIN);
  return MAX(MIN(timeout, remaining), MILLISECOND);
}

// Reports whether the connection serves the store of the call's tokens. Only then may versions be sent on it.
static bool prepare_attempt(struct request *request) {
  struct call *call = request->call;
  const struct connection *connection = request->connection;
  call->broker_version = connection->version;
  request->rejection_count = 0;
  request->start_time = read_clock();
  request->timeout = limit_timeout(request, request->base_timeout + request->extra_timeout);
  request->status = check_store(call->options.token, connection->store);
  if (request->status == ROOTCAST_OK) request->status = check_store(rootcast_get_token(call->session), connection->store);
  if (request->status != ROOTCAST_OK && !is_connection_open(connection))
    abandon_attempt(request, "the broker closed the connection");
  return request->status == ROOTCAST_OK;
}

// Reports whether a broker that has welcomed the client before denied the handshake. All brokers share the grants.
static bool is_user_revoked(const struct request *request) {
  return request->status == ROOTCAST_PERMISSION_DENIED && request->was_sent &&
         request->call->session->client->endpoints[get_endpoint_index(request)].was_welcomed;
}

bool start_attempt(struct request *request) {
  const rootcast_client *client = request->call->session->client;
  if (!request->connection) {
    request->first_index = client->preferred_index;
    request->base_timeout = FIRST_ATTEMPT_TIMEOUT;
  } else if (!finish_attempt(request, !rootcast_is_retryable(request->status))) {
    return false;
  }
  while (!has_call_ended(request->call)) {
    bool is_connected = acquire_connection(request);
    if (is_connected && prepare_attempt(request)) return true;
    if (is_user_revoked(request)) return finish_attempt(request, true);
    bool is_final = !rootcast_is_retryable(request->status);
    // Any other final error of a handshake ends the request only once every endpoint has given one.
    request->rejection_count = is_final ? request->rejection_count + 1 : 0;
    if (!finish_attempt(request, is_connected ? is_final : request->rejection_count == client->endpoint_count)) return false;
  }
  request->status = describe_call_end(request->call);
  return false;
}

bool accept_reply(struct request *request, uint64_t version) {
  struct connection *connection = request->connection;
  if (request->reply.has_failed) {
    abandon_attempt(request, "the reply is malformed");
    return false;
  }
  connection->version = MAX(connection->version, version);
  request->token = (rootcast_token){connection->store, version};
  request->status = advance_session(request->call->session, request->token);
  return request->status == ROOTCAST_OK;
}
