// The keys of locks that no caller holds, and the thread that deletes the abandoned ones, by the rules of client/lock.go.
// Only the end of the client or of the store stops a deletion: the key's lease may be resumed, or renewed by another process.
#include "internal.h"

#include "bindings.h"

#include <poll.h>

// A condition variable would be unusable in a forked child, and these waits are rare.
enum { DRAIN_POLL_MS = 2, RETRY_POLL_MS = 100 };

// Guarded by state_mutex, as are each element's key and flags. A forked child ignores its parent's elements.
static TAILQ_HEAD(contender_list, contender) contenders = TAILQ_HEAD_INITIALIZER(contenders);

// exit uses only these, since a signal handler that calls it may have interrupted malloc or the holder of state_mutex.
static _Atomic int64_t exit_timeout; // 0 if no deletion is pending
static _Atomic pid_t exit_timeout_process;
static atomic_bool is_exiting;

static int64_t get_drain_timeout(const rootcast_client *client) {
  return MIN(MAX(client->resumed_ttl, MIN_LOCK_DRAIN_TIMEOUT), MAX_LOCK_DRAIN_TIMEOUT);
}

// A closing client has its own wait, which exit does not repeat. The caller holds state_mutex.
static void update_exit_timeout(void) {
  int64_t timeout = 0;
  pid_t process = getpid();
  for (struct contender *next = TAILQ_FIRST(&contenders); next; next = TAILQ_NEXT(next, process_link)) {
    if (next->process == process && next->is_abandoned && !next->client->is_closing)
      timeout = MAX(timeout, get_drain_timeout(next->client));
  }
  exit_timeout = timeout;
  exit_timeout_process = process;
}

// The caller holds state_mutex.
static struct contender *insert_contender(rootcast_client *client, rootcast_token token, rootcast_bytes key) {
  struct contender *contender = allocate_zeroed(sizeof *contender);
  *contender =
      (struct contender){.process = getpid(), .thread = pthread_self(), .client = client, .token = token, .key = copy_bytes(key)};
  TAILQ_INSERT_TAIL(&contenders, contender, process_link);
  return contender;
}

// The caller holds state_mutex.
static void destroy_contender(struct contender *contender) {
  TAILQ_REMOVE(&contenders, contender, process_link);
  if (contender->is_abandoned) update_exit_timeout();
  free((void *)contender->key.data);
  free((void *)contender->prefix.data);
  free(contender->commit.body.data);
  free(contender);
}

struct contender *create_contender(rootcast_client *client, const rootcast_session *session, rootcast_bytes key) {
  pthread_mutex_lock(&state_mutex);
  struct contender *contender = insert_contender(client, session->token, key);
  pthread_mutex_unlock(&state_mutex);
  return contender;
}

void prepare_contender(struct contender *contender, rootcast_bytes prefix, uint64_t lease_id) {
  uint64_t nonce = 0;
  fill_random(&nonce, sizeof nonce);
  snprintf(contender->value, sizeof contender->value, LOCK_MARKER "%016" PRIx64, nonce);
  contender->prefix = copy_bytes(prefix);
  contender->lease_id = lease_id;
}

bool finish_contender(struct contender *contender) {
  pthread_mutex_lock(&state_mutex);
  bool was_drained = contender->is_drained;
  destroy_contender(contender);
  pthread_mutex_unlock(&state_mutex);
  return !was_drained;
}

static void set_key(struct contender *contender, const rootcast_entry *entry, rootcast_token token) {
  pthread_mutex_lock(&state_mutex);
  free((void *)contender->key.data);
  contender->key = copy_bytes(entry->key);
  contender->token = token;
  pthread_mutex_unlock(&state_mutex);
}

rootcast_status enqueue_contender(struct call *call, struct contender *contender) {
  rootcast_txn txn = SINGLE_OPERATION(ROOTCAST_PUT_SEQUENTIAL, .key = contender->prefix,
                                      .value = {contender->value, LOCK_VALUE_BYTES}, .lease_id = contender->lease_id);
  rootcast_result created = {0};
  RETURN_IF_ERROR(run_repeatable_commit(call, txn, &contender->commit, &created));
  set_key(contender, &created.entries[0], created.snapshot);
  rootcast_free_result(&created);
  return ROOTCAST_OK;
}

// Follows a commit whose record the store has evicted. The store then applies no further attempt.
static rootcast_status find_key(const struct call *call, struct contender *contender) {
  if (has_call_ended(call)) return describe_call_end(call);
  rootcast_options options = {.freshness = ROOTCAST_LATEST, .timeout_ms = MAX((call->deadline - read_clock()) / MILLISECOND, 1)};
  rootcast_result queue;
  RETURN_IF_ERROR(rootcast_list(call->session, contender->prefix, ROOTCAST_ONE_LEVEL, &options, &queue));
  for (size_t index = 0; index < queue.entry_count; index++) {
    if (compare_bytes(queue.entries[index].value, (rootcast_bytes){contender->value, LOCK_VALUE_BYTES}) == 0)
      set_key(contender, &queue.entries[index], queue.snapshot);
  }
  rootcast_free_result(&queue);
  return ROOTCAST_OK;
}

rootcast_status remove_contender_key(struct call *call, struct contender *contender) {
  if (contender->key.size == 0 && contender->commit.store != 0 && enqueue_contender(call, contender) == ROOTCAST_OUTCOME_UNKNOWN)
    RETURN_IF_ERROR(find_key(call, contender));
  if (contender->key.size == 0) return ROOTCAST_OK;
  return run_commit(call, SINGLE_OPERATION(ROOTCAST_DELETE, .key = contender->key), NULL, NULL);
}

// Returns the client's abandoned contender that is due first, or NULL. The caller holds state_mutex.
static struct contender *find_abandoned(const rootcast_client *client) {
  struct contender *first = NULL;
  pid_t process = getpid();
  for (struct contender *next = TAILQ_FIRST(&contenders); next; next = TAILQ_NEXT(next, process_link)) {
    if (next->process == process && next->client == client && next->is_abandoned &&
        (!first || next->retry_time < first->retry_time))
      first = next;
  }
  return first;
}

static void *run_removals(void *argument) {
  rootcast_client *client = argument;
  pthread_mutex_lock(&state_mutex);
  for (struct contender *contender; (contender = find_abandoned(client));) {
    pthread_mutex_unlock(&state_mutex);
    bool is_finished = false;
    if (client->is_closing || is_exiting || read_clock() >= contender->retry_time) {
      rootcast_session session = {.client = client, .token = contender->token};
      rootcast_status status = remove_contender_key(&(struct call){.session = &session, .deadline = NEVER}, contender);
      // A user whose grant returns in time still has the key.
      is_finished = status == ROOTCAST_OK || status == ROOTCAST_WRONG_STORE || client->is_closing || is_exiting;
      contender->retry_time = read_clock() + LOCK_REMOVAL_INTERVAL;
    } else {
      poll(NULL, 0, RETRY_POLL_MS);
    }
    pthread_mutex_lock(&state_mutex);
    if (is_finished) destroy_contender(contender);
  }
  client->is_removing = false;
  pthread_mutex_unlock(&state_mutex);
  return NULL;
}

// If no thread can be started, the next abandonment or the drain tries again. The caller holds state_mutex.
static void start_removals(rootcast_client *client) {
  bool has_thread = client->removal_process == getpid();
  if ((has_thread && client->is_removing) || !find_abandoned(client)) return;
  if (has_thread) pthread_join(client->removal_thread, NULL); // It takes state_mutex no more.
  client->is_removing = start_thread(&client->removal_thread, run_removals, client) == 0;
  client->removal_process = client->is_removing ? getpid() : 0;
}

void abandon_contender(struct contender *contender, const rootcast_session *session) {
  pthread_mutex_lock(&state_mutex);
  if (contender->is_drained || contender->client->is_closed) {
    destroy_contender(contender);
  } else {
    contender->token = session->token;
    contender->is_abandoned = true;
    update_exit_timeout();
    start_removals(contender->client);
  }
  pthread_mutex_unlock(&state_mutex);
}

// Reports whether the contender's call is on this thread's stack, and so cannot continue. The caller holds state_mutex.
static bool is_interrupted(const struct contender *contender) {
  return !contender->is_abandoned && pthread_equal(contender->thread, pthread_self());
}

// Passes the deletion of a call's key to the removal thread. The caller holds state_mutex.
static void abandon_duplicate(struct contender *original) {
  original->is_drained = true;
  struct contender *duplicate = insert_contender(original->client, original->token, original->key);
  duplicate->is_abandoned = true;
  if (original->key.size > 0 || original->commit.store == 0) return;
  duplicate->prefix = copy_bytes(original->prefix);
  duplicate->lease_id = original->lease_id;
  memcpy(duplicate->value, original->value, sizeof duplicate->value);
  duplicate->commit.store = original->commit.store;
  append_raw(&duplicate->commit.body, original->commit.body.data, original->commit.body.size);
}

// Abandons a duplicate of each key that a call still owns, since that call may be the one whose signal handler is closing the
// client. Another thread's call completes its commit first. Returns whether the client may still have a key to delete.
static bool abandon_all_keys(rootcast_client *client) {
  bool has_keys = false;
  pid_t process = getpid();
  pthread_mutex_lock(&state_mutex);
  for (struct contender *next = TAILQ_FIRST(&contenders); next; next = TAILQ_NEXT(next, process_link)) {
    if (next->process != process || next->client != client || next->is_drained) continue;
    has_keys = true;
    if (!next->is_abandoned && (next->key.size > 0 || (is_interrupted(next) && is_thread_waiting))) abandon_duplicate(next);
  }
  update_exit_timeout();
  start_removals(client);
  pthread_mutex_unlock(&state_mutex);
  return has_keys;
}

void drain_contenders(rootcast_client *client) {
  client->is_closing = true;
  int64_t deadline = read_clock() + get_drain_timeout(client);
  while (abandon_all_keys(client) && read_clock() < deadline) poll(NULL, 0, DRAIN_POLL_MS);
}

void join_removals(rootcast_client *client) {
  if (client->removal_process == getpid()) pthread_join(client->removal_thread, NULL);
  pthread_mutex_lock(&state_mutex);
  for (struct contender *contender; (contender = find_abandoned(client));) destroy_contender(contender); // It had no thread.
  pthread_mutex_unlock(&state_mutex);
}

void drain_all_contenders(void) {
  for (pid_t process = getpid();;) {
    rootcast_client *client = NULL;
    pthread_mutex_lock(&state_mutex);
    for (struct contender *next = TAILQ_FIRST(&contenders); next; next = TAILQ_NEXT(next, process_link)) {
      if (next->process == process && !next->client->is_closing) client = next->client;
    }
    pthread_mutex_unlock(&state_mutex);
    if (!client) return;
    drain_contenders(client);
  }
}

// Blocks on no lock, and ends no call. If a signal handler has interrupted the holder of state_mutex, no deletion can proceed.
static void wait_for_exit_timeout(void) {
  if (exit_timeout_process != getpid()) return;
  // The attempts are counted, and not timed, since the process may be paused.
  int failure_count = 0;
  for (int64_t start_time = read_clock(); read_clock() - start_time < exit_timeout;) {
    if (pthread_mutex_trylock(&state_mutex) == 0) {
      pthread_mutex_unlock(&state_mutex);
      failure_count = 0;
    } else if (++failure_count == MIN_LOCK_DRAIN_TIMEOUT / (DRAIN_POLL_MS * MILLISECOND)) {
      return;
    }
    poll(NULL, 0, DRAIN_POLL_MS);
  }
}

void await_removals(void) {
  wait_for_exit_timeout();
  pid_t process = getpid();
  pthread_mutex_lock(&state_mutex);
  for (struct contender *next = TAILQ_FIRST(&contenders); next; next = TAILQ_NEXT(next, process_link)) {
    // A drain that follows must not wait as long again.
    if (next->process == process && next->is_abandoned) next->client->resumed_ttl = 0;
  }
  pthread_mutex_unlock(&state_mutex);
}

// A program need not close its clients. The key of a call that is still in progress remains until its lease ends.
__attribute__((destructor)) static void await_removals_at_exit(void) {
  is_exiting = true;
  wait_for_exit_timeout();
}
