// Transactions, applied at most once by the rules of internal/client/clientcore/commit.go.
#include "internal.h"

#include "bindings.h"

#include <endian.h>

#define MAX_TTL_MS (MAX_TTL / MILLISECOND)

// Once an attempt may be in the log, body never changes, it is sent to no other store,
// and only a CommitReply, which is the recorded outcome of all attempts, is conclusive.
struct commit {
  rootcast_txn txn;
  int64_t *sums, *results; // the outputs of rootcast_commit and rootcast_commit_with_results
  rootcast_result *keys;   // that of rootcast_commit_with_keys
  struct buffer body;
  uint64_t body_store; // zero if the next attempt needs a new body
  uint64_t body_group; // zero unless body is that of a part
  bool is_uncertain, has_outcome;
  rootcast_status outcome;
  // barrier is set for the writes of a fence, whose retry may get a reply without results.
  struct barrier *barrier;
  bool is_mergeable;
  // These are for continue_fence_commit. runner is the call that runs the attempts, or NULL. token is that of a success.
  struct call *runner;
  bool is_in_flight, is_merged, is_applied;
  rootcast_token token;
  struct sent_commit *sent; // that of run_repeatable_commit
};

rootcast_status check_ttl(int64_t ttl_ms, int64_t min_ttl_ms) {
  if (ttl_ms >= min_ttl_ms && ttl_ms <= MAX_TTL_MS) return ROOTCAST_OK;
  return set_error(ROOTCAST_INVALID_ARGUMENT, "TTL of %" PRId64 " ms is not in the range [%" PRId64 ", %" PRId64 "]", ttl_ms,
                   min_ttl_ms, MAX_TTL_MS);
}

static size_t measure_txn(rootcast_txn txn) {
  size_t size = 0;
  for (size_t index = 0; index < txn.condition_count; index++)
    size += txn.conditions[index].key.size + txn.conditions[index].value.size;
  for (size_t index = 0; index < txn.operation_count; index++)
    size += txn.operations[index].key.size + txn.operations[index].value.size;
  return size;
}

static bool is_conditional_put(rootcast_operation_kind kind) {
  return kind == ROOTCAST_PUT_IF_ABSENT || kind == ROOTCAST_PUT_IF_PRESENT;
}

static bool is_transfer(rootcast_operation_kind kind) { return kind >= ROOTCAST_MOVE && kind <= ROOTCAST_COPY_OVERWRITING; }

static rootcast_status check_element(const char *name, int kind, int max_kind, rootcast_bytes key, rootcast_bytes value) {
  if (kind < 1 || kind > max_kind) return set_error(ROOTCAST_INVALID_ARGUMENT, "unknown %s kind %d", name, kind);
  RETURN_IF_ERROR(check_key("key", key));
  return check_bytes("value", value, MAX_VALUE_BYTES);
}

rootcast_status check_txn(rootcast_txn txn) {
  if (txn.condition_count > 0) REQUIRE_POINTER(txn.conditions);
  if (txn.operation_count > 0) REQUIRE_POINTER(txn.operations);
  RETURN_IF_ERROR(
      check_limit("count of conditions and operations", txn.condition_count + txn.operation_count, MAX_COMMIT_OPERATIONS));
  for (size_t index = 0; index < txn.condition_count; index++) {
    const rootcast_condition *condition = &txn.conditions[index];
    RETURN_IF_ERROR(
        check_element("condition", condition->kind, ROOTCAST_PREFIX_UNCHANGED_SINCE, condition->key, condition->value));
  }
  for (size_t index = 0; index < txn.operation_count; index++) {
    const rootcast_operation *operation = &txn.operations[index];
    int max_kind = operation->kind >= ROOTCAST_PUT_IF_ABSENT ? ROOTCAST_COPY_OVERWRITING : ROOTCAST_APPEND;
    RETURN_IF_ERROR(check_element("operation", operation->kind, max_kind, operation->key, operation->value));
    if (operation->ttl_ms != 0) RETURN_IF_ERROR(check_ttl(operation->ttl_ms, 1));
    int max_lifetime_count = operation->kind == ROOTCAST_PUT ||
                             (operation->kind >= ROOTCAST_PUT_IF_ABSENT && operation->kind != ROOTCAST_DELETE_RANGE);
    if ((operation->lease_id != 0) + (operation->ttl_ms != 0) > max_lifetime_count)
      return set_error(ROOTCAST_INVALID_ARGUMENT,
                       "write of key %s has lease %" PRIu64 " and TTL %" PRId64 " ms: only a put takes one of them",
                       quote_bytes(operation->key).text, operation->lease_id, operation->ttl_ms);
  }
  return check_limit("commit size in bytes", measure_txn(txn), MAX_COMMIT_BYTES);
}

// Is kv.CommitMeter.CountCommit, and returns a sequence that wire.CommitID.isOccasional reads likewise.
static uint64_t select_sequence(rootcast_session *session) {
  const int64_t now = read_clock(), end_time = session->commits_end_time,
                max_debt = (MAX_OCCASIONAL_COMMITS - 1) * OCCASIONAL_INTERVAL;
  const int64_t debt = end_time > now ? end_time - now : 0;
  session->commits_end_time = now + (debt < max_debt ? debt : max_debt) + OCCASIONAL_INTERVAL;
  return debt <= max_debt ? 1 : MAX_OCCASIONAL_COMMITS + 1;
}

// Encodes a wire.CommitBody with a new, random ID, which is a wire.NewPartID unless merge_group is zero.
static void encode_body(rootcast_session *session, struct buffer *body, rootcast_txn txn, uint64_t log_index,
                        uint64_t merge_group) {
  uint64_t id[2];
  fill_random(id, sizeof id);
  if (merge_group != 0) id[0] = htole64(merge_group);
  body->size = 0;
  append_raw(body, id, sizeof id);
  append_uint(body, merge_group != 0 ? PART_FLAG : select_sequence(session)); // ID.Sequence
  append_uint(body, log_index);
  append_uint(body, txn.condition_count);
  for (size_t index = 0; index < txn.condition_count; index++) {
    const rootcast_condition *condition = &txn.conditions[index];
    append_uint(body, condition->kind);
    append_bytes(body, condition->key);
    append_uint(body, condition->version);
    append_bytes(body, condition->value);
  }
  append_uint(body, txn.operation_count);
  for (size_t index = 0; index < txn.operation_count; index++) {
    const rootcast_operation *operation = &txn.operations[index];
    bool has_lifetime = operation->lease_id != 0 || operation->ttl_ms != 0;
    append_uint(body, operation->kind | (has_lifetime ? LIFETIME_FLAG : 0));
    if (has_lifetime) {
      append_uint(body, operation->lease_id);
      append_uint(body, operation->ttl_ms);
    }
    append_bytes(body, operation->key);
    append_bytes(body, operation->value);
    append_int(body, operation->delta);
  }
}

static void free_keys(const struct commit *commit) {
  for (size_t index = 0; commit->keys && index < commit->txn.operation_count; index++) rootcast_free_result(&commit->keys[index]);
}

static void take_results(struct decoder *reply, const struct commit *commit, rootcast_token token) {
  uint64_t result_count = take_uint(reply), expected_count = 0, sum_count = 0;
  free_keys(commit); // of an earlier reply that was not accepted
  for (size_t index = 0; index < commit->txn.operation_count; index++) {
    const rootcast_operation *operation = &commit->txn.operations[index];
    rootcast_result *keys = commit->keys ? &commit->keys[index] : NULL;
    if (keys) keys->snapshot = token;
    bool has_sum = operation->kind == ROOTCAST_ADD || operation->kind & REPORTS_SIZE_FLAG;
    int64_t result = 0;
    if (is_transfer(operation->kind)) {
      result = take_transfer(reply, operation->value, &expected_count, keys);
    } else if (has_sum || is_conditional_put(operation->kind)) {
      result = take_int(reply);
      expected_count++;
    }
    if (commit->results) commit->results[index] = result;
    if (commit->sums && has_sum) commit->sums[sum_count++] = result;
  }
  if (commit->keys) generate_sequential_keys(commit->txn, commit->keys);
  require_valid(reply, result_count == expected_count);
}

// Replaces the error by which feature level 6, or a broker of release 0.8.0, refuses a later kind. check_txn excludes
// the other causes of these texts.
static rootcast_status explain_refusal(rootcast_status status) {
  static const char suffix[] = "only a put takes one of them";
  if (status != ROOTCAST_INVALID_ARGUMENT) return status;
  const char *message = last_error.message, *match = strstr(message, suffix);
  if (strstr(message, "invalid argument: unknown ") != message && !(match && strcmp(match, suffix) == 0)) return status;
  return set_error(status,
                   "a conditional or sequential put, a move, a copy, a range deletion, a prefix condition or an allgather needs "
                   "feature level 7 and a broker of release 0.9.0 or later: finish the upgrade");
}

static void handle_commit_reply(struct request *request, struct commit *commit) {
  struct decoder *reply = &request->reply;
  rootcast_status outcome = (rootcast_status)take_uint(reply);
  bool is_fence = request->reply_type == TYPE_FENCE_REPLY;
  rootcast_bytes message = is_fence ? rootcast_wrap_string("") : take_bytes(reply);
  uint64_t version = take_uint(reply), log_index = take_uint(reply), failed_condition = is_fence ? 0 : take_uint(reply);
  if (is_fence) take_fence_arrival(reply, commit->barrier, outcome == ROOTCAST_OK);
  if (outcome == ROOTCAST_OK && !commit->barrier)
    take_results(reply, commit, (rootcast_token){request->connection->store, version});
  require_valid(reply, outcome != ROOTCAST_CONDITION_FAILED || failed_condition < commit->txn.condition_count);
  if (!accept_reply(request, version)) return;
  request->connection->log_index = MAX(request->connection->log_index, log_index);
  request->connection->log_index_time = request->start_time;
  if (is_fence && outcome == ROOTCAST_UNAVAILABLE) {
    commit->is_mergeable = false;
    commit->body_store = 0;
    request->was_refused = true;
    request->status = set_error(outcome, "the fence's writes were not merged");
    return;
  }
  if (outcome == ROOTCAST_OUTCOME_UNKNOWN && !commit->is_uncertain) {
    commit->body_store = 0;
    request->was_refused = true;
    request->status = set_error(ROOTCAST_UNAVAILABLE, "the commit's log index is too old for deduplication");
    return;
  }
  if (outcome == ROOTCAST_OVERLOADED) {
    // The refusal is recorded for all attempts, so only a new ID can succeed.
    commit->body_store = 0;
    commit->is_uncertain = false;
    request->call->last_status = ROOTCAST_OK; // An earlier attempt's error may say that the outcome is unknown.
    request->was_refused = true;
    request->status = set_error(outcome, "%.*s", (int)message.size, message.data);
    return;
  }
  commit->has_outcome = true;
  commit->outcome = outcome;
  if (outcome == ROOTCAST_OK) {
    request->call->session->is_established = true;
  } else if (outcome == ROOTCAST_CONDITION_FAILED) {
    last_error.failed_condition = failed_condition;
    last_error.token = request->token;
    set_error(outcome, "condition %" PRIu64 " on key %s is false at version %" PRIu64, failed_condition,
              quote_bytes(commit->txn.conditions[failed_condition].key).text, version);
  } else {
    set_error(outcome, "%.*s", (int)message.size, message.data);
  }
}

// Follows an attempt that may be in the log.
static void record_uncertain_attempt(struct commit *commit) {
  commit->is_uncertain = true;
  if (commit->is_merged && !commit->has_outcome) resume_fence_arrival(commit->barrier);
}

static void send_commit(struct request *request, struct commit *commit) {
  if (request->call->is_preempted) {
    abandon_attempt(request, "the call was preempted");
    return;
  }
  const struct connection *connection = request->connection;
  uint64_t merge_group = commit->is_mergeable && !commit->is_uncertain ? compute_merge_group(commit->barrier, connection) : 0;
  // The ID of a part names its group, so another group takes a new body.
  if (connection->store != commit->body_store || (merge_group != 0 && merge_group != commit->body_group)) {
    if (commit->is_uncertain) {
      request->status = set_error(ROOTCAST_WRONG_STORE,
                                  "the commit was sent to store %016" PRIx64 ", and the broker now serves store %016" PRIx64,
                                  commit->body_store, connection->store);
      return;
    }
    encode_body(request->call->session, &commit->body, commit->txn, connection->log_index, merge_group);
    commit->body_store = connection->store;
    commit->body_group = merge_group;
  }
  if (merge_group != 0) request->timeout = limit_timeout(request, MAX_FENCE_TIMEOUT);
  struct buffer *frame = merge_group != 0 ? begin_frame(request, TYPE_FENCE, TYPE_FENCE_REPLY)
                                          : begin_frame(request, TYPE_COMMIT, TYPE_COMMIT_REPLY);
  append_bytes(frame, (rootcast_bytes){commit->body.data, commit->body.size});
  append_uint(frame, commit->is_uncertain ? 0 : MAX_INDEX_AGE);
  if (merge_group != 0) append_fence_arrival(frame, commit->barrier, connection);
  if (commit->sent) *commit->sent = (struct sent_commit){commit->body, commit->body_store};
  commit->is_merged = merge_group != 0;
  commit->is_in_flight = true;
  if (exchange_frames(request)) handle_commit_reply(request, commit);
  if (request->call->is_preempted) return; // The nested call has recorded this attempt.
  commit->is_in_flight = false;
  if (request->status == ROOTCAST_OUTCOME_UNKNOWN) {
    // The broker lost track of this attempt. Sending the same body again finds the outcome.
    request->status = ROOTCAST_UNAVAILABLE;
    request->was_refused = false;
  }
  if (request->was_sent && !request->was_refused) record_uncertain_attempt(commit);
}

// An attempt may follow that of an earlier call, whose outcome was unknown. The caller frees the body.
static rootcast_status continue_attempts(struct call *call, struct commit *commit, rootcast_token *token) {
  rootcast_txn txn = commit->txn;
  for (size_t index = 0; index < txn.operation_count; index++) {
    if (txn.operations[index].lease_id != 0) RETURN_IF_ERROR(bind_lease_store(call->session, txn.operations[index].lease_id));
  }
  struct request request = {
      .call = call, .needs_log_index = true, .extra_timeout = (int64_t)measure_txn(txn) * COMMIT_TIME_PER_BYTE};
  int64_t start_time = read_clock(), deadline = call->deadline;
  while (start_attempt(&request)) {
    call->deadline = deadline;
    send_commit(&request, commit);
    if (commit->body_store == 0 && request.status != ROOTCAST_OVERLOADED)
      send_commit(&request, commit); // the connection now has a recent log index
    if (!commit->is_uncertain) {
      // An attempt that the deadline interrupts turns "not applied" into "unknown". So the next one needs time to be refused.
      int64_t now = read_clock(), margin = MIN((now - start_time) / 2, MAX_REFUSAL_MARGIN);
      call->deadline -= MIN(2 * (now - request.start_time) + margin, MAX_REFUSAL_RESERVE);
    }
  }
  call->deadline = deadline;
  if (!commit->has_outcome || commit->outcome != ROOTCAST_OK) free_keys(commit);
  if (commit->has_outcome) {
    if (token && commit->outcome == ROOTCAST_OK) *token = request.token;
    return commit->outcome;
  }
  if (!commit->is_uncertain) return request.status;
  return set_error(ROOTCAST_OUTCOME_UNKNOWN, "the commit was applied once or not at all; last error: %s", last_error.message);
}

static rootcast_status run_attempts(struct call *call, struct commit commit, rootcast_token *token) {
  rootcast_status status = continue_attempts(call, &commit, token);
  free(commit.body.data);
  return status;
}

rootcast_status run_repeatable_commit(struct call *call, rootcast_txn txn, struct sent_commit *sent, rootcast_result *keys) {
  struct commit commit = {
      .txn = txn, .keys = keys, .body = sent->body, .body_store = sent->store, .is_uncertain = sent->store != 0, .sent = sent};
  rootcast_status status = explain_refusal(continue_attempts(call, &commit, NULL));
  *sent = (struct sent_commit){commit.body, status == ROOTCAST_OUTCOME_UNKNOWN ? commit.body_store : 0};
  return status;
}

rootcast_status run_commit(struct call *call, rootcast_txn txn, rootcast_token *token, int64_t *sums) {
  return run_attempts(call, (struct commit){.txn = txn, .sums = sums}, token);
}

rootcast_status continue_fence_commit(struct call *call, struct commit *commit, rootcast_token *token) {
  while (!commit->is_applied) {
    if (commit->runner) {
      commit->runner->is_preempted = true;
      if (commit->is_in_flight) record_uncertain_attempt(commit);
      commit->is_in_flight = commit->is_mergeable = false;
    }
    commit->runner = call;
    // Only a success is kept. Another attempt gets the recorded refusal again.
    commit->has_outcome = call->is_preempted = false;
    rootcast_token written = {0};
    rootcast_status status = continue_attempts(call, commit, &written);
    if (call->is_preempted) continue;
    commit->runner = NULL;
    RETURN_IF_ERROR(explain_refusal(status));
    commit->is_applied = true;
    commit->token = written;
  }
  *token = commit->token;
  return ROOTCAST_OK;
}

rootcast_status run_fence_commit(struct call *call, rootcast_txn txn, struct barrier *barrier, rootcast_token *token) {
  bool is_mergeable = measure_txn(txn) + (txn.operation_count + 1) * MAX_OPERATION_OVERHEAD_BYTES <= MAX_PART_BYTES;
  struct commit commit = {.txn = txn, .barrier = barrier, .is_mergeable = is_mergeable};
  call->fence_commit = &commit;
  rootcast_status status = continue_fence_commit(call, &commit, token);
  call->fence_commit = NULL;
  free(commit.body.data);
  return status;
}

static rootcast_status commit_txn(rootcast_session *session, rootcast_txn txn, const rootcast_options *options,
                                  rootcast_token *token, int64_t *sums, int64_t *results, rootcast_result *keys) {
  struct call call;
  RETURN_IF_ERROR(start_call(&call, session, options));
  RETURN_IF_ERROR(check_txn(txn));
  return explain_refusal(run_attempts(&call, (struct commit){.txn = txn, .sums = sums, .results = results, .keys = keys}, token));
}

rootcast_status rootcast_commit(rootcast_session *session, rootcast_txn txn, const rootcast_options *options,
                                rootcast_token *token, int64_t *sums) {
  return commit_txn(session, txn, options, token, sums, NULL, NULL);
}

rootcast_status rootcast_commit_with_results(rootcast_session *session, rootcast_txn txn, const rootcast_options *options,
                                             rootcast_token *token, int64_t *results) {
  return commit_txn(session, txn, options, token, NULL, results, NULL);
}

rootcast_status rootcast_commit_with_keys(rootcast_session *session, rootcast_txn txn, const rootcast_options *options,
                                          rootcast_token *token, int64_t *results, rootcast_result *keys) {
  REQUIRE_POINTER(keys);
  memset(keys, 0, txn.operation_count * sizeof *keys);
  return commit_txn(session, txn, options, token, NULL, results, keys);
}

rootcast_status rootcast_put(rootcast_session *session, rootcast_bytes key, rootcast_bytes value, const rootcast_options *options,
                             rootcast_token *token) {
  return rootcast_commit(session, SINGLE_OPERATION(ROOTCAST_PUT, .key = key, .value = value), options, token, NULL);
}

rootcast_status rootcast_delete(rootcast_session *session, rootcast_bytes key, const rootcast_options *options,
                                rootcast_token *token) {
  return rootcast_commit(session, SINGLE_OPERATION(ROOTCAST_DELETE, .key = key), options, token, NULL);
}

rootcast_status delete_and_report_size(rootcast_session *session, rootcast_bytes key, const rootcast_options *options,
                                       int64_t *size) {
  struct call call;
  RETURN_IF_ERROR(start_call(&call, session, options));
  RETURN_IF_ERROR(check_key("key", key));
  return run_commit(&call, SINGLE_OPERATION(ROOTCAST_DELETE | REPORTS_SIZE_FLAG, .key = key), NULL, size);
}

rootcast_status rootcast_delete_prefix(rootcast_session *session, rootcast_bytes prefix, const rootcast_options *options,
                                       rootcast_token *token) {
  return rootcast_commit(session, SINGLE_OPERATION(ROOTCAST_DELETE_PREFIX, .key = prefix), options, token, NULL);
}

rootcast_status rootcast_add(rootcast_session *session, rootcast_bytes key, int64_t delta, const rootcast_options *options,
                             int64_t *sum) {
  return rootcast_commit(session, SINGLE_OPERATION(ROOTCAST_ADD, .key = key, .delta = delta), options, NULL, sum);
}
