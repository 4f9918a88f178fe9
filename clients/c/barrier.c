// Barriers, fences and allgathers, by the steps of internal/model/wire/barrier.go, wire/fence.go and kv/gather.go.
#include "internal.h"

// A waiter asks for the missing ranks twice: at most MAX_QUERY_MARGIN and this time before its deadline.
#define LAST_QUERY_MARGIN (100 * MILLISECOND)
#define QUERY_RETRY_DELAY (10 * MILLISECOND)

// One rank's wait for one round.
struct barrier {
  struct call *call;
  struct round_call *round_call;
  round_access access;
  bool is_resolved;   // the call's result is the round's outcome
  bool was_preempted; // a nested call has taken the round over, so the rank may have arrived
  rootcast_bytes name, printed_name;
  int rank, size;
  // These are a joined_round, and the ticket of a call that resumes none.
  uint64_t position, ticket, value_ticket, new_ticket;
  bool is_since;
  bool shares_value_key; // with a failed call, whose put may apply late
  uint64_t outcome, version, round_size;
  // A wire.Fence followed since_version. If has_fence_reply is set, its writes were applied and it arrived at fence_position.
  uint64_t since_version, fence_position;
  bool has_fence_reply;
  int query_count;
  int64_t query_time;
  uint32_t missing_count, listed_count, missing_ranks[ROOTCAST_MAX_MISSING_RANKS];
};

static void try_acquire_round(struct barrier *barrier) {
  struct joined_round joined = {0};
  barrier->access = acquire_round(barrier->round_call, barrier, &joined);
  barrier->position = joined.position;
  barrier->ticket = joined.ticket;
  barrier->is_since = joined.is_since;
  barrier->value_ticket = joined.value_ticket;
  barrier->shares_value_key = joined.value_ticket != 0;
  if (joined.value_ticket != 0) barrier->new_ticket = joined.value_ticket;
}

// Joins the round at position, which the rank's next call resumes unless this one resolves it.
static void keep_round(struct barrier *barrier, uint64_t position, bool is_since) {
  if (barrier->ticket == 0) barrier->ticket = barrier->new_ticket;
  barrier->value_ticket = 0;
  barrier->position = position;
  barrier->is_since = is_since;
  barrier->is_resolved = false;
}

static void take_missing_ranks(struct decoder *reply, struct barrier *barrier) {
  uint64_t missing_count = take_uint(reply), listed_count = take_uint(reply);
  require_valid(reply, listed_count <= MIN(missing_count, ROOTCAST_MAX_MISSING_RANKS));
  if (reply->has_failed || missing_count == 0) return;
  barrier->missing_count = missing_count;
  barrier->listed_count = listed_count;
  for (size_t index = 0; index < listed_count; index++) barrier->missing_ranks[index] = take_uint(reply);
}

// Sends a ReadIndex, which lists the missing ranks if position is NULL. Otherwise it finds the round to join.
static rootcast_status confirm_barrier(struct barrier *barrier, uint64_t *position) {
  struct request request = {.call = barrier->call};
  while (start_attempt(&request)) {
    struct buffer *frame = begin_frame(&request, TYPE_READ_INDEX, TYPE_READ_INDEX_REPLY);
    append_bytes(frame, barrier->name);
    append_uint(frame, position == NULL);
    if (position && barrier->ticket != 0) {
      append_uint(frame, barrier->is_since ? RESUME_SINCE : RESUME_ROUND);
      append_uint(frame, barrier->position);
      append_uint(frame, barrier->rank);
      append_uint(frame, barrier->ticket);
    }
    if (!exchange_frames(&request)) continue;
    uint64_t version = take_uint(&request.reply), round = take_uint(&request.reply);
    take_missing_ranks(&request.reply, barrier);
    uint64_t outcome = request.reply.rest.size > 0 ? take_uint(&request.reply) : 0;
    if (accept_reply(&request, version) && position) {
      *position = round;
      barrier->outcome = outcome;
    }
  }
  return request.status;
}

// Runs while the arrival still counts. The first query also measures how late the second can start.
// Input on the arrival's connection postpones the query, because it may be the round's outcome.
static void query_missing_ranks(struct barrier *barrier, const struct connection *arrival_connection) {
  int64_t start_time = read_clock();
  barrier->call->interrupting_connection = arrival_connection;
  confirm_barrier(barrier, NULL);
  barrier->call->interrupting_connection = NULL;
  if (barrier->call->is_interrupted) {
    barrier->call->is_interrupted = false;
    barrier->query_time = read_clock() + QUERY_RETRY_DELAY;
    return;
  }
  barrier->query_time =
      ++barrier->query_count > 1 ? NEVER : barrier->call->deadline - LAST_QUERY_MARGIN - 2 * (read_clock() - start_time);
}

// Decodes a wire.ArriveReply.
static void take_outcome(struct decoder *reply, struct barrier *barrier) {
  barrier->outcome = take_uint(reply);
  barrier->version = take_uint(reply);
  barrier->round_size = take_uint(reply);
  take_missing_ranks(reply, barrier);
  require_valid(reply, barrier->outcome >= BARRIER_RELEASED && barrier->outcome <= BARRIER_SIZE_MISMATCH);
}

static void send_arrival(struct request *request, struct barrier *barrier) {
  request->timeout = MIN(MAX(barrier->call->deadline - request->start_time, MILLISECOND), MAX_ARRIVAL_TIMEOUT);
  struct buffer *frame = begin_frame(request, TYPE_ARRIVE, TYPE_ARRIVE_REPLY);
  append_bytes(frame, barrier->name);
  append_uint(frame, barrier->position);
  append_uint(frame, barrier->size);
  append_uint(frame, 1); // the count of ranks
  append_uint(frame, barrier->rank);
  append_uint(frame, barrier->ticket);
  append_uint(frame, false); // IsProvisional
  if (!send_frame(request)) return;
  while (!await_reply(request, barrier->query_time)) query_missing_ranks(barrier, request->connection);
  if (request->status != ROOTCAST_OK) return;
  take_outcome(&request->reply, barrier);
  if (accept_reply(request, barrier->version) && barrier->outcome == BARRIER_TIMED_OUT)
    request->status = set_error(ROOTCAST_NOT_FRESH, "the round is incomplete");
}

static rootcast_status abort_barrier(const struct barrier *barrier, const char *reason) {
  last_error.missing_count = barrier->missing_count;
  last_error.listed_count = barrier->listed_count;
  memcpy(last_error.missing_ranks, barrier->missing_ranks, sizeof barrier->missing_ranks);
  set_error(ROOTCAST_BARRIER_ABORTED, "barrier %s %s", quote_bytes(barrier->printed_name).text, reason);
  uint32_t printed_count = MIN(barrier->listed_count, MAX_PRINTED_RANKS);
  for (size_t index = 0; index < printed_count; index++)
    extend_error("%s %" PRIu32, index == 0 ? "; missing ranks:" : ",", barrier->missing_ranks[index]);
  if (barrier->missing_count > printed_count) extend_error(", and %" PRIu32 " more", barrier->missing_count - printed_count);
  return ROOTCAST_BARRIER_ABORTED;
}

// The cause is the thread's last error.
static rootcast_status abort_with_cause(const struct barrier *barrier, const char *reason) {
  char cause[sizeof last_error.message];
  strcpy(cause, last_error.message);
  abort_barrier(barrier, reason);
  extend_error(" of rank %d: %s", barrier->rank, cause);
  return ROOTCAST_BARRIER_ABORTED;
}

static rootcast_status abort_wait(const struct barrier *barrier) {
  abort_barrier(barrier, "timed out");
  const struct call *call = barrier->call;
  const char *reason = call->last_status != ROOTCAST_OK ? call->last_message : "the timeout passed before a request was sent";
  if (barrier->missing_count == 0) extend_error(", and the missing ranks are unknown: %s", reason);
  return ROOTCAST_BARRIER_ABORTED;
}

static rootcast_status resolve_round(struct barrier *barrier) {
  // A rank with another size has not counted, so its next call is a first call.
  barrier->is_resolved = barrier->outcome != BARRIER_SIZE_MISMATCH;
  if (!barrier->is_resolved) barrier->ticket = 0;
  switch (barrier->outcome) {
  case BARRIER_RELEASED: return ROOTCAST_OK;
  case BARRIER_DELETED: return abort_barrier(barrier, "was deleted");
  case BARRIER_SIZE_MISMATCH:
    return set_error(ROOTCAST_INVALID_ARGUMENT, "barrier %s has size %" PRIu64 ", and rank %d arrived with size %d",
                     quote_bytes(barrier->printed_name).text, barrier->round_size, barrier->rank, barrier->size);
  default: return abort_barrier(barrier, "has no record of the round any more");
  }
}

uint64_t compute_merge_group(const struct barrier *barrier, const struct connection *connection) {
  uint64_t group = connection->merger_id;
  if (group == 0 || barrier->ticket != 0 || barrier->access != ROUND_ACQUIRED) return 0;
  for (size_t index = 0; index < barrier->name.size; index++)
    group = (group ^ (unsigned char)barrier->name.data[index]) * UINT64_C(0x100000001b3);
  return group;
}

void append_fence_arrival(struct buffer *frame, struct barrier *barrier, const struct connection *connection) {
  barrier->since_version = MAX(connection->version, rootcast_get_token(barrier->call->session).version);
  append_bytes(frame, barrier->name);
  append_uint(frame, barrier->rank);
  append_uint(frame, barrier->size);
  append_uint(frame, barrier->new_ticket);
  append_uint(frame, barrier->since_version);
}

void take_fence_arrival(struct decoder *reply, struct barrier *barrier, bool is_applied) {
  barrier->fence_position = take_uint(reply);
  if (is_applied) take_outcome(reply, barrier);
  if (is_applied) barrier->value_ticket = 0;
  barrier->has_fence_reply = is_applied;
}

void resume_fence_arrival(struct barrier *barrier) {
  barrier->has_fence_reply = false;
  keep_round(barrier, barrier->since_version, true);
}

static void schedule_first_query(struct barrier *barrier) {
  int64_t deadline = barrier->call->deadline;
  barrier->query_time = deadline - MIN((deadline - read_clock()) / 2, MAX_QUERY_MARGIN);
}

// Waits while another call of the rank has acquired the round.
static rootcast_status await_round_access(struct barrier *barrier) {
  if (barrier->access != ROUND_BUSY) return ROOTCAST_OK;
  struct call *call = barrier->call;
  record_failure(call, set_error(ROOTCAST_NOT_FRESH, "another call of rank %d waits for the round", barrier->rank));
  schedule_first_query(barrier);
  for (int64_t backoff = 0; barrier->access == ROUND_BUSY; try_acquire_round(barrier)) {
    if (has_call_ended(call)) {
      rootcast_status status = describe_call_end(call);
      return rootcast_is_retryable(status) ? abort_wait(barrier) : status;
    }
    if (read_clock() >= barrier->query_time) query_missing_ranks(barrier, NULL);
    sleep_before_retry(call, &backoff);
  }
  barrier->query_count = 0;
  return ROOTCAST_OK;
}

// Continues until the round has an outcome. store is that of the fence's reply, if there is one.
static rootcast_status pass_barrier(struct barrier *barrier, uint64_t store, rootcast_token *token) {
  struct call *call = barrier->call;
  struct request request = {.call = call, .token = {store, barrier->version}};
  if (barrier->has_fence_reply && barrier->outcome != BARRIER_TIMED_OUT) {
    RETURN_IF_ERROR(advance_session(call->session, request.token));
  } else {
    uint64_t position = barrier->fence_position;
    if (!barrier->has_fence_reply) RETURN_IF_ERROR(confirm_barrier(barrier, &position));
    call->session->is_established = true;
    if (barrier->outcome == BARRIER_FORGOTTEN) return resolve_round(barrier);
    keep_round(barrier, position, false);
    schedule_first_query(barrier);
    while (start_attempt(&request)) send_arrival(&request, barrier);
    if (rootcast_is_retryable(request.status)) return abort_wait(barrier);
    RETURN_IF_ERROR(request.status);
  }
  RETURN_IF_ERROR(resolve_round(barrier));
  *token = request.token;
  return ROOTCAST_OK;
}

static rootcast_status check_barrier(int rank, int size) {
  if (rank < 0 || rank >= size)
    return set_error(ROOTCAST_INVALID_ARGUMENT, "barrier rank %d is not in the range [0, size %d)", rank, size);
  return check_limit("barrier size", size, MAX_BARRIER_SIZE);
}

// name is the barrier's name in the store.
static void reset_barrier(struct barrier *barrier, struct call *call, struct round_call *round_call, rootcast_bytes name,
                          int size) {
  *barrier = (struct barrier){.call = call,
                              .round_call = round_call,
                              .name = name,
                              .printed_name = round_call->name,
                              .rank = round_call->rank,
                              .size = size,
                              .new_ticket = draw_below(MAX_TICKET) + 1};
}

static void release_joined_round(const struct barrier *barrier) {
  release_round(barrier->round_call,
                (struct joined_round){barrier->position, barrier->ticket, barrier->value_ticket, barrier->is_since});
}

// Passes the state of the round to the session. Returns the round's outcome if the call has one, or else the status of result.
static rootcast_status finish_barrier(const struct barrier *barrier, struct round_outcome result) {
  if (barrier->is_resolved) {
    end_round(barrier->round_call, result);
  } else if (barrier->access == ROUND_ACQUIRED) {
    release_joined_round(barrier);
  }
  if (barrier->is_resolved || result.status == ROOTCAST_OK) return read_outcome(barrier->round_call);
  return barrier->was_preempted && rootcast_is_retryable(result.status) ? abort_wait(barrier) : result.status;
}

// Follows the writes, and returns their status. The outcomes after since_version may be evicted.
static rootcast_status narrow_resumption(struct barrier *barrier, rootcast_status status, const rootcast_token *written) {
  if (status == ROOTCAST_OUTCOME_UNKNOWN || barrier->ticket != barrier->new_ticket) return status;
  // A broker lets a rank arrive only after its part was applied.
  if (status != ROOTCAST_OK) {
    barrier->ticket = 0;
  } else if (barrier->is_since) {
    barrier->position = written->version - 1;
  }
  return status;
}

static rootcast_status commit_before_barrier(struct barrier *barrier, rootcast_txn txn, rootcast_token *written) {
  return narrow_resumption(barrier, run_fence_commit(barrier->call, txn, barrier, written), written);
}

// The rank may arrive only after the writes of outer. If they fail, outer keeps the round, and learns their result itself.
static rootcast_status complete_outer_writes(const struct barrier *barrier, struct barrier *outer) {
  struct call *call = barrier->call;
  rootcast_token written = {0};
  rootcast_status status = continue_fence_commit(call, outer->call->fence_commit, &written);
  call->is_preempted = false; // A call that is nested in this one may have completed them.
  if (status == ROOTCAST_OK) return narrow_resumption(outer, status, &written);
  if (call->is_canceled || call->session->client->is_closed) return describe_call_end(call);
  return abort_with_cause(barrier, "lacks the writes of an interrupted call");
}

// A call from the should_cancel of the round's acquirer, as from a Python signal handler, cannot wait for that outer call.
// It releases the round as a cancellation of the outer call would, and both then resume the round in turn.
static rootcast_status start_round_access(struct barrier *barrier) {
  try_acquire_round(barrier);
  struct barrier *outer = barrier->access == ROUND_BUSY ? find_interrupted_acquirer(barrier->round_call) : NULL;
  if (!outer) return ROOTCAST_OK;
  if (outer->size != barrier->size)
    return set_error(ROOTCAST_INVALID_ARGUMENT, "rank %d waits at barrier %s with size %d, and a nested call has size %d",
                     barrier->rank, quote_bytes(barrier->printed_name).text, outer->size, barrier->size);
  if (outer->call->fence_commit) RETURN_IF_ERROR(complete_outer_writes(barrier, outer));
  if (outer->access == ROUND_ACQUIRED) {
    if (outer->has_fence_reply) keep_round(outer, outer->fence_position, false);
    release_joined_round(outer);
    outer->access = ROUND_BUSY;
    outer->call->is_preempted = true;
  }
  try_acquire_round(barrier);
  return ROOTCAST_OK;
}

// Reports whether a nested call has taken the round over, and then makes barrier resume it.
static bool resume_preempted_call(struct barrier *barrier) {
  if (!barrier->call->is_preempted) return false;
  barrier->call->is_preempted = false;
  reset_barrier(barrier, barrier->call, barrier->round_call, barrier->name, barrier->size);
  barrier->was_preempted = true;
  try_acquire_round(barrier);
  return true;
}

rootcast_status run_fence(struct round_call *round_call, int size, rootcast_txn txn, const rootcast_options *options) {
  struct call call;
  RETURN_IF_ERROR(start_call(&call, round_call->session, options));
  RETURN_IF_ERROR(check_barrier(round_call->rank, size));
  bool has_writes = txn.operation_count > 0;
  if (has_writes) RETURN_IF_ERROR(check_txn(txn));
  struct barrier barrier;
  reset_barrier(&barrier, &call, round_call, round_call->name, size);
  RETURN_IF_ERROR(start_round_access(&barrier));
  rootcast_token written = {0};
  struct round_outcome result = {.status = has_writes ? commit_before_barrier(&barrier, txn, &written) : ROOTCAST_OK};
  if (result.status != ROOTCAST_OK) return finish_barrier(&barrier, result);
  do {
    result.status = await_round_access(&barrier);
    if (result.status == ROOTCAST_OK && barrier.access == ROUND_ACQUIRED)
      result.status = pass_barrier(&barrier, written.store, &result.token);
  } while (resume_preempted_call(&barrier));
  rootcast_status status = finish_barrier(&barrier, result);
  if (status == ROOTCAST_OK || !has_writes) return status;
  if (rootcast_is_retryable(status)) status = abort_wait(&barrier); // a repeated call would write again
  extend_error("; the fence's writes were applied");
  last_error.are_writes_applied = true;
  return status;
}

rootcast_status rootcast_fence(rootcast_session *session, rootcast_bytes name, int rank, int size,
                               const rootcast_operation *operations, size_t operation_count, const rootcast_options *options,
                               rootcast_token *token) {
  struct round_call call;
  RETURN_IF_ERROR(open_round_call(session, name, rank, false, &call));
  rootcast_status status =
      run_fence(&call, size, (rootcast_txn){.operations = operations, .operation_count = operation_count}, options);
  acknowledge_outcome(&call);
  if (status == ROOTCAST_OK && token) *token = call.outcome->token;
  close_round_call(&call);
  return status;
}

rootcast_status rootcast_barrier(rootcast_session *session, rootcast_bytes name, int rank, int size,
                                 const rootcast_options *options, rootcast_token *token) {
  return rootcast_fence(session, name, rank, size, NULL, 0, options, token);
}

// Puts value, unless an earlier call has counted, and waits for the round. key has the barrier's name, and space for the rest.
static rootcast_status contribute_value(struct barrier *barrier, char *key, rootcast_bytes value, rootcast_token *token) {
  uint64_t position, ticket = barrier->ticket != 0 ? barrier->ticket : barrier->new_ticket;
  if (barrier->ticket != 0) RETURN_IF_ERROR(confirm_barrier(barrier, &position));
  rootcast_token written = {0};
  if (barrier->outcome == 0) {
    snprintf(key + barrier->name.size, GATHER_KEY_SUFFIX_BYTES + 1, "/%016" PRIx64,
             (uint64_t)barrier->rank << TICKET_BITS | ticket);
    rootcast_operation put = {.kind = (rootcast_operation_kind)OPERATION_PUT_GATHERED,
                              .key = {key, barrier->name.size + GATHER_KEY_SUFFIX_BYTES},
                              .value = value};
    bool has_earlier_key = barrier->value_ticket != 0;
    if (barrier->ticket == 0) barrier->value_ticket = ticket; // before the commit, which a nested call can complete
    rootcast_status status = commit_before_barrier(barrier, (rootcast_txn){.operations = &put, .operation_count = 1}, &written);
    if (status == ROOTCAST_OUTCOME_UNKNOWN) {
      if (barrier->call->is_canceled || barrier->call->session->client->is_closed) return describe_call_end(barrier->call);
      return abort_with_cause(barrier, "may lack the value");
    }
    if (status != ROOTCAST_OK && !has_earlier_key) barrier->value_ticket = 0;
    RETURN_IF_ERROR(status);
  }
  return pass_barrier(barrier, written.store, token);
}

// Checks that items has the key of each rank, or none.
static rootcast_status check_gathered_keys(const struct barrier *barrier, const struct items *items) {
  bool is_valid = items->count == 0 || items->count == (size_t)barrier->size;
  for (size_t rank = 0; is_valid && rank < items->count; rank++) {
    rootcast_bytes key = items->elements[rank].entry.key;
    is_valid = key.size == barrier->name.size + GATHER_KEY_SUFFIX_BYTES &&
               strtoull(key.data + barrier->name.size + 1, NULL, 16) >> TICKET_BITS == rank;
  }
  if (is_valid) return ROOTCAST_OK;
  return set_error(ROOTCAST_INVALID_ARGUMENT, "the keys below %s are reserved for allgather, and were modified",
                   quote_bytes(barrier->name).text);
}

static rootcast_status report_other_value(const struct barrier *barrier) {
  struct barrier complete = {.printed_name = barrier->printed_name};
  abort_barrier(&complete, "completed with the value of another call");
  extend_error(" of rank %d", barrier->rank);
  return ROOTCAST_BARRIER_ABORTED;
}

// Checks that the value of barrier's rank is from this call, or from one that it resumes, or is equal.
static rootcast_status check_own_value(const struct barrier *barrier, const struct items *items, rootcast_bytes value) {
  if (items->count == 0) return ROOTCAST_OK;
  const rootcast_entry *own = &items->elements[barrier->rank].entry;
  uint64_t ticket = strtoull(own->key.data + barrier->name.size + 1, NULL, 16) & MAX_TICKET;
  bool is_own_key = !barrier->shares_value_key && (ticket == barrier->ticket || ticket == barrier->new_ticket);
  if (is_own_key || compare_bytes(own->value, value) == 0) return ROOTCAST_OK;
  return report_other_value(barrier);
}

// Replaces version, whose snapshot has expired, by one that has the round's values, or by zero if the round had none.
static rootcast_status recall_gathered_values(const struct barrier *barrier, uint64_t release_version, uint64_t *version) {
  struct request request = {.call = barrier->call};
  uint64_t outcome = GATHER_UNKNOWN, recall_version = 0;
  while (start_attempt(&request)) {
    if (request.connection->revision < REVISION_INTEGRITY) continue;
    struct buffer *frame = begin_frame(&request, TYPE_GATHER_RECALL, TYPE_GATHER_RECALL_REPLY);
    append_bytes(frame, barrier->name);
    append_uint(frame, release_version);
    append_uint(frame, *version);
    if (!exchange_frames(&request)) continue;
    outcome = take_uint(&request.reply);
    recall_version = take_uint(&request.reply);
    accept_reply(&request, recall_version);
  }
  RETURN_IF_ERROR(request.status);
  if (outcome != GATHER_VOID && outcome != GATHER_COMPLETE)
    return abort_barrier(&(struct barrier){.printed_name = barrier->printed_name},
                         "has no record any more of whether the round had all its values");
  if (outcome == GATHER_COMPLETE && recall_version <= *version)
    return set_error(ROOTCAST_SNAPSHOT_EXPIRED,
                     "the allgather completed at version %" PRIu64 ", and the store no longer has its values", release_version);
  *version = recall_version;
  return ROOTCAST_OK;
}

// Makes one attempt, since a lost receipt only makes the store retain the values for longer.
static void send_gather_receipt(const struct barrier *barrier, uint64_t release_version) {
  struct request request = {.call = barrier->call};
  while (start_attempt(&request)) {
    if (request.connection->revision < REVISION_INTEGRITY) continue;
    struct buffer *frame = begin_one_way_frame(&request, TYPE_GATHER_RECEIPT, GATHER_RECEIPT_ID);
    append_bytes(frame, barrier->name);
    append_uint(frame, release_version);
    append_uint(frame, barrier->rank);
    send_frame(&request);
    request.status = ROOTCAST_OK;
  }
}

static rootcast_status list_gathered_values(const struct barrier *barrier, rootcast_bytes prefix, uint64_t version,
                                            struct items *items) {
  RETURN_IF_ERROR(list_items(barrier->call, (struct freshness){MODE_EXACT, version, 0}, prefix, 0, &(struct cursor){0}, items));
  RETURN_IF_ERROR(check_gathered_keys(barrier, items));
  return fetch_chunked_values(barrier->call, items);
}

// Leaves result without entries if the store lost a value of the round. The name of barrier is followed by a separator.
static rootcast_status read_gathered_values(struct barrier *barrier, rootcast_bytes value, rootcast_token token,
                                            rootcast_result *result) {
  struct call *call = barrier->call;
  struct freshness freshness = {MODE_EXACT, token.version, 0};
  struct items items = {0};
  rootcast_bytes prefix = {barrier->name.data, barrier->name.size + 1};
  rootcast_status status = list_gathered_values(barrier, prefix, token.version, &items);
  while (status == ROOTCAST_SNAPSHOT_EXPIRED) {
    free_items(&items);
    items = (struct items){0};
    status = recall_gathered_values(barrier, token.version, &freshness.version);
    if (status != ROOTCAST_OK || freshness.version == 0) break;
    char recall_prefix[MAX_KEY_BYTES];
    memcpy(recall_prefix, prefix.data, prefix.size);
    memcpy(recall_prefix + barrier->name.size - strlen(RECALL_SUFFIX), RECALL_SUFFIX, sizeof RECALL_SUFFIX - 1);
    status = list_gathered_values(barrier, (rootcast_bytes){recall_prefix, prefix.size}, freshness.version, &items);
  }
  if (status == ROOTCAST_OK) status = check_own_value(barrier, &items, value);
  if (status == ROOTCAST_OK && items.count > 0) send_gather_receipt(barrier, token.version);
  // The rank has counted, so the next call must read this round's values instead of joining the next round.
  if (rootcast_is_retryable(status) || status == ROOTCAST_CANCELED)
    keep_round(barrier, barrier->has_fence_reply ? barrier->fence_position : barrier->position, false);
  return finish_read(call, freshness, status, &items, result);
}

// Repeats the round while the store loses one of its values.
static rootcast_status gather_values(struct barrier *barrier, char *key, rootcast_bytes value, struct round_outcome *result) {
  for (;;) {
    RETURN_IF_ERROR(contribute_value(barrier, key, value, &result->token));
    RETURN_IF_ERROR(read_gathered_values(barrier, value, result->token, &result->values));
    if (result->values.entry_count > 0) return ROOTCAST_OK;
    rootcast_free_result(&result->values);
    reset_barrier(barrier, barrier->call, barrier->round_call, barrier->name, barrier->size);
    barrier->access = ROUND_ACQUIRED;
  }
}

rootcast_status run_allgather(struct round_call *round_call, int size, rootcast_bytes value, const rootcast_options *options) {
  struct call call;
  RETURN_IF_ERROR(start_call(&call, round_call->session, options));
  RETURN_IF_ERROR(check_barrier(round_call->rank, size));
  RETURN_IF_ERROR(check_bytes("value", value, MAX_VALUE_BYTES));
  rootcast_bytes name = round_call->name;
  size_t suffix_size = strlen(GATHER_SUFFIX);
  RETURN_IF_ERROR(check_limit("allgather name size in bytes", name.size, MAX_KEY_BYTES - suffix_size - GATHER_KEY_SUFFIX_BYTES));
  if (memmem(name.data, name.size, GATHER_SUFFIX, suffix_size))
    return set_error(ROOTCAST_INVALID_ARGUMENT, "allgather name %s contains \"" GATHER_SUFFIX "\", which is reserved",
                     quote_bytes(name).text);
  char key[MAX_KEY_BYTES + 1];
  memcpy(key, name.data, name.size);
  memcpy(key + name.size, GATHER_SUFFIX "/", suffix_size + 1);
  struct barrier barrier;
  reset_barrier(&barrier, &call, round_call, (rootcast_bytes){key, name.size + suffix_size}, size);
  RETURN_IF_ERROR(start_round_access(&barrier));
  bool is_concurrent = barrier.access == ROUND_BUSY;
  struct round_outcome result = {0};
  do {
    rootcast_free_result(&result.values);
    result.status = await_round_access(&barrier);
    if (result.status == ROOTCAST_OK && barrier.access == ROUND_ACQUIRED)
      result.status = gather_values(&barrier, key, value, &result);
  } while (resume_preempted_call(&barrier));
  RETURN_IF_ERROR(finish_barrier(&barrier, result));
  if (barrier.access == ROUND_ACQUIRED) return ROOTCAST_OK;
  // The values are from another call of the session, which this one resumes unless they overlapped.
  const rootcast_result *values = &round_call->outcome->values;
  if (values->entry_count != (size_t)size)
    return set_error(ROOTCAST_INVALID_ARGUMENT, "allgather %s completed with size %zu, and rank %d resumed it with size %d",
                     quote_bytes(name).text, values->entry_count, barrier.rank, size);
  is_concurrent |= barrier.was_preempted;
  if (is_concurrent && compare_bytes(values->entries[barrier.rank].value, value) != 0) return report_other_value(&barrier);
  return ROOTCAST_OK;
}

rootcast_status rootcast_allgather(rootcast_session *session, rootcast_bytes name, int rank, int size, rootcast_bytes value,
                                   const rootcast_options *options, rootcast_result *result) {
  REQUIRE_POINTER(result);
  *result = (rootcast_result){0};
  struct round_call call;
  RETURN_IF_ERROR(open_round_call(session, name, rank, true, &call));
  rootcast_status status = run_allgather(&call, size, value, options);
  acknowledge_outcome(&call);
  if (status == ROOTCAST_OK) take_gathered_values(&call, result);
  close_round_call(&call);
  return status;
}
