// Locks, by the rules of client/lock.go: each contender has a sequential key under its lease, and the least key holds the lock.
#include "internal.h"

// The commits that add and remove a contender get this long, whatever the call's timeout.
#define MIN_COMMIT_TIMEOUT_MS 2000

struct contender {
  struct call call;
  rootcast_options options; // the caller's
  rootcast_lease *lease;
  rootcast_bytes prefix, key;
  int64_t cancelable_time; // of the commit that adds the key
};

static bool should_stop_waiting(void *context) {
  const struct contender *contender = context;
  return rootcast_check_lease(contender->lease) != ROOTCAST_OK ||
         (contender->options.should_cancel && contender->options.should_cancel(contender->options.context));
}

// An interrupted commit has an unknown outcome, which costs the lease. So a cancellation first lets it finish.
static bool should_stop_committing(void *context) {
  const struct contender *contender = context;
  return read_clock() >= contender->cancelable_time && should_stop_waiting(context);
}

static rootcast_options limit_options(const struct contender *contender, int64_t min_timeout_ms) {
  rootcast_options options = contender->call.options;
  options.timeout_ms = MAX((contender->call.deadline - read_clock()) / MILLISECOND, min_timeout_ms);
  return options;
}

// A lock whose name extends this one has keys under its prefix too.
static bool is_contender_key(const struct contender *contender, rootcast_bytes key) {
  return key.size == contender->key.size && strspn(key.data + contender->prefix.size, "0123456789") == SEQUENCE_DIGITS;
}

// Sets predecessor, whose data the caller frees, to the key before the contender's. It stays empty for the holder.
// The listing starts at the contender's key, so that one snapshot also shows that key.
static rootcast_status find_predecessor(struct contender *contender, rootcast_bytes *predecessor) {
  char end[MAX_KEY_BYTES + 1];
  *(char *)mempcpy(end, contender->key.data, contender->key.size) = 0;
  // Only the keys of other locks make the second listing, which has no limit, necessary.
  for (rootcast_range range = {.end = {end, contender->key.size + 1}, .limit = 2};; range.limit = 0) {
    rootcast_options options = limit_options(contender, 1);
    rootcast_result queue;
    RETURN_IF_ERROR(rootcast_list_range(contender->call.session, contender->prefix, range,
                                        ROOTCAST_REVERSE | ROOTCAST_ONE_LEVEL | ROOTCAST_KEYS_ONLY, &options, &queue));
    bool is_present = queue.entry_count > 0 && compare_bytes(queue.entries[0].key, contender->key) == 0;
    for (size_t index = 1; is_present && index < queue.entry_count && predecessor->size == 0; index++) {
      if (is_contender_key(contender, queue.entries[index].key)) *predecessor = copy_bytes(queue.entries[index].key);
    }
    bool is_complete = queue.entry_count != range.limit;
    rootcast_free_result(&queue);
    if (!is_present)
      return set_error(ROOTCAST_LEASE_EXPIRED, "key %s was deleted, or its lease ended, while it waited for its lock",
                       quote_bytes(contender->key).text);
    if (predecessor->size > 0 || is_complete) return ROOTCAST_OK;
  }
}

static rootcast_status wait_for_absence(const struct contender *contender, rootcast_bytes key) {
  rootcast_watch *watch = NULL;
  rootcast_status status = rootcast_open_watch(contender->call.session, key, false, NULL, &watch);
  for (bool is_present = true; status == ROOTCAST_OK && is_present;) {
    rootcast_options options = limit_options(contender, 1);
    rootcast_result batch;
    status = rootcast_read_watch(watch, &options, &batch);
    is_present = batch.entry_count > 0 && batch.entries[0].modified_version != 0;
    rootcast_free_result(&batch);
  }
  rootcast_free_watch(watch);
  return status;
}

static rootcast_status wait_for_turn(struct contender *contender) {
  for (;;) {
    rootcast_bytes predecessor = {0};
    RETURN_IF_ERROR(find_predecessor(contender, &predecessor));
    if (predecessor.size == 0) return rootcast_check_lease(contender->lease);
    rootcast_status status = wait_for_absence(contender, predecessor);
    free((void *)predecessor.data);
    RETURN_IF_ERROR(status);
  }
}

// Follows a wait that failed with status, and returns the call's status.
static rootcast_status leave_queue(const struct contender *contender, rootcast_status status) {
  char message[ROOTCAST_MESSAGE_BYTES];
  strcpy(message, last_error.message);
  rootcast_options options = {.timeout_ms = MIN_COMMIT_TIMEOUT_MS};
  if (rootcast_delete(contender->call.session, contender->key, &options, NULL) != ROOTCAST_OK) abandon_lease(contender->lease);
  RETURN_IF_ERROR(rootcast_check_lease(contender->lease));
  strcpy(last_error.message, message);
  extend_error("; lock %s was not acquired", quote_bytes(contender->prefix).text);
  return status;
}

rootcast_status rootcast_lock(rootcast_session *session, rootcast_bytes name, rootcast_lease *lease,
                              const rootcast_options *options, rootcast_held_lock *lock) {
  REQUIRE_POINTER(lock);
  *lock = (rootcast_held_lock){0};
  struct contender contender = {.options = options ? *options : (rootcast_options){0}, .lease = lease};
  rootcast_options waiting = {
      .timeout_ms = contender.options.timeout_ms, .should_cancel = should_stop_waiting, .context = &contender};
  RETURN_IF_ERROR(start_call(&contender.call, session, &waiting));
  RETURN_IF_ERROR(check_key("lock name", name));
  RETURN_IF_ERROR(rootcast_check_lease(lease));
  char prefix[MAX_KEY_BYTES + 1];
  *(char *)mempcpy(prefix, name.data, name.size) = '/';
  contender.prefix = (rootcast_bytes){prefix, name.size + (name.data[name.size - 1] != '/')};

  rootcast_txn txn = SINGLE_OPERATION(ROOTCAST_PUT_SEQUENTIAL, .key = contender.prefix, .lease_id = rootcast_get_lease_id(lease));
  rootcast_options committing = limit_options(&contender, MIN_COMMIT_TIMEOUT_MS);
  committing.should_cancel = should_stop_committing;
  contender.cancelable_time = read_clock() + MIN_COMMIT_TIMEOUT_MS * MILLISECOND;
  rootcast_result created;
  rootcast_status status = rootcast_commit_with_keys(session, txn, &committing, NULL, NULL, &created);
  if (status != ROOTCAST_OK) {
    if (status == ROOTCAST_OUTCOME_UNKNOWN) abandon_lease(lease);
    RETURN_IF_ERROR(rootcast_check_lease(lease)); // its end cancels the commit
    return status;
  }
  contender.key = created.entries[0].key;
  status = wait_for_turn(&contender);
  if (status == ROOTCAST_OK) {
    memcpy(lock->key, contender.key.data, contender.key.size);
    lock->key_size = contender.key.size;
    lock->fencing_token = created.snapshot.version;
  } else {
    status = leave_queue(&contender, status);
  }
  rootcast_free_result(&created);
  return status;
}

rootcast_status rootcast_unlock(rootcast_session *session, const rootcast_held_lock *lock, const rootcast_options *options,
                                rootcast_token *token) {
  REQUIRE_POINTER(lock);
  return rootcast_delete(session, (rootcast_bytes){lock->key, lock->key_size}, options, token);
}
