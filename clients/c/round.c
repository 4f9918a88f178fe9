// A session's record of the current round of each barrier name and rank. It is the only owner of the round's outcome.
//
// A call references the record from its start, and one call at a time acquires it to send requests. So calls that overlap count
// once, and get the same outcome. The record stays listed until a caller has acknowledged that outcome. Only later calls join
// the next round.
#include "internal.h"

// Guarded by state_mutex, except that outcome and error are immutable once has_outcome is set.
struct round {
  struct round *next;
  pid_t process; // a forked child does not resume its parent's calls
  int rank;
  bool is_gather, is_listed, is_acquired, has_outcome;
  size_t reference_count;
  struct joined_round joined;
  // These are valid while is_acquired.
  struct barrier *acquirer;
  pthread_t acquirer_thread;
  struct round_outcome outcome;
  rootcast_error *error; // NULL after a success
  size_t name_size;
  char name[];
};

static rootcast_bytes get_round_name(const struct round *round) { return (rootcast_bytes){round->name, round->name_size}; }

static void free_round(struct round *round) {
  rootcast_free_result(&round->outcome.values);
  free(round->error);
  free(round);
}

void free_rounds(rootcast_session *session) {
  for (struct round *round; (round = session->rounds); free_round(round)) session->rounds = round->next;
}

// The caller holds state_mutex.
static void unlist_round(rootcast_session *session, struct round *round) {
  if (!round->is_listed) return;
  struct round **link = &session->rounds;
  while (*link != round) link = &(*link)->next;
  *link = round->next;
  round->is_listed = false;
}

rootcast_status open_round_call(rootcast_session *session, rootcast_bytes name, int rank, bool is_gather,
                                struct round_call *call) {
  REQUIRE_POINTER(session);
  RETURN_IF_ERROR(check_key("barrier name", name));
  pid_t process = getpid();
  size_t index = 0;
  pthread_mutex_lock(&state_mutex);
  struct round *round = session->rounds;
  for (; round; round = round->next, index++) {
    if (round->rank == rank && round->process == process && round->is_gather == is_gather &&
        compare_bytes(get_round_name(round), name) == 0)
      break;
  }
  if (!round && index < MAX_UNRESOLVED_ROUNDS) {
    round = allocate_zeroed(sizeof *round + name.size);
    *round = (struct round){.next = session->rounds,
                            .process = process,
                            .rank = rank,
                            .is_gather = is_gather,
                            .is_listed = true,
                            .name_size = name.size};
    memcpy(round->name, name.data, name.size);
    session->rounds = round;
  }
  if (round) {
    round->reference_count++;
    *call = (struct round_call){.session = session, .round = round, .name = get_round_name(round), .rank = rank};
  }
  pthread_mutex_unlock(&state_mutex);
  return check_limit("count of the session's unresolved barrier rounds", index + 1, MAX_UNRESOLVED_ROUNDS);
}

round_access acquire_round(const struct round_call *call, struct barrier *acquirer, struct joined_round *joined) {
  struct round *round = call->round;
  pthread_mutex_lock(&state_mutex);
  round_access access = round->has_outcome ? ROUND_ENDED : round->is_acquired ? ROUND_BUSY : ROUND_ACQUIRED;
  if (access == ROUND_ACQUIRED) {
    round->is_acquired = true;
    round->acquirer = acquirer;
    round->acquirer_thread = pthread_self();
    *joined = round->joined;
  }
  pthread_mutex_unlock(&state_mutex);
  return access;
}

struct barrier *find_interrupted_acquirer(const struct round_call *call) {
  const struct round *round = call->round;
  pthread_mutex_lock(&state_mutex);
  bool is_own = round->is_acquired && !round->has_outcome && pthread_equal(round->acquirer_thread, pthread_self());
  struct barrier *acquirer = is_own ? round->acquirer : NULL;
  pthread_mutex_unlock(&state_mutex);
  return acquirer;
}

void release_round(const struct round_call *call, struct joined_round joined) {
  pthread_mutex_lock(&state_mutex);
  call->round->joined = joined;
  call->round->is_acquired = false;
  pthread_mutex_unlock(&state_mutex);
}

void end_round(const struct round_call *call, struct round_outcome outcome) {
  struct round *round = call->round;
  rootcast_error *error = NULL;
  if (outcome.status != ROOTCAST_OK) *(error = allocate_zeroed(sizeof *error)) = last_error;
  pthread_mutex_lock(&state_mutex);
  round->outcome = outcome;
  round->error = error;
  round->has_outcome = true;
  pthread_mutex_unlock(&state_mutex);
}

rootcast_status read_outcome(struct round_call *call) {
  if (call->round->error) last_error = *call->round->error;
  call->outcome = &call->round->outcome;
  return call->outcome->status;
}

void acknowledge_outcome(const struct round_call *call) {
  if (!call->outcome) return;
  pthread_mutex_lock(&state_mutex);
  unlist_round(call->session, call->round);
  pthread_mutex_unlock(&state_mutex);
}

void take_gathered_values(const struct round_call *call, rootcast_result *result) {
  rootcast_result *values = &call->round->outcome.values;
  pthread_mutex_lock(&state_mutex);
  bool is_shared = call->round->reference_count > 1;
  pthread_mutex_unlock(&state_mutex);
  *result = *values;
  if (!is_shared) {
    *values = (rootcast_result){0};
    return;
  }
  result->entries = allocate_zeroed(values->entry_count * sizeof *result->entries);
  for (size_t index = 0; index < values->entry_count; index++) {
    const rootcast_entry *entry = &values->entries[index];
    result->entries[index] = copy_entry(entry->key, entry->value, entry->modified_version);
  }
}

void close_round_call(const struct round_call *call) {
  struct round *round = call->round;
  pthread_mutex_lock(&state_mutex);
  bool is_unused = --round->reference_count == 0;
  bool has_ticket = round->joined.ticket != 0 || round->joined.value_ticket != 0;
  if (is_unused && !round->has_outcome && !has_ticket) unlist_round(call->session, round);
  is_unused &= !round->is_listed;
  pthread_mutex_unlock(&state_mutex);
  if (is_unused) free_round(round);
}
