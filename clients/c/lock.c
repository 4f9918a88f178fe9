// Locks, by the rules of client/lock.go: each contender has a sequential key under its lease, and the least key holds the lock.
#include "internal.h"

// A failed call spends this long on the deletion of its key, which then continues in the background.
#define REMOVAL_WAIT_TIMEOUT (2 * SECOND)

struct lock_call {
  struct call call;
  rootcast_options options; // the caller's
  rootcast_lease *lease;
  struct contender *contender;
};

// Fails if the call can no longer return a held lock.
static rootcast_status check_lock_call(const struct lock_call *lock_call) {
  if (lock_call->call.session->client->is_closing || (lock_call->lease && get_lease_client(lock_call->lease)->is_closing))
    return set_error(ROOTCAST_CLOSED, "the client was closed");
  return rootcast_check_lease(lock_call->lease);
}

static bool should_stop_waiting(void *context) {
  const struct lock_call *lock_call = context;
  return check_lock_call(lock_call) != ROOTCAST_OK ||
         (lock_call->options.should_cancel && lock_call->options.should_cancel(lock_call->options.context));
}

static rootcast_options limit_options(const struct call *call) {
  rootcast_options options = call->options;
  options.timeout_ms = MAX((call->deadline - read_clock()) / MILLISECOND, 1);
  return options;
}

// A lock whose name extends this one has keys under its prefix too.
static bool is_contender_key(const struct contender *contender, rootcast_bytes key) {
  return key.size == contender->key.size && strspn(key.data + contender->prefix.size, "0123456789") == SEQUENCE_DIGITS;
}

// Sets predecessor, whose data the caller frees, to the key before the contender's. It stays empty for the holder.
// The listing starts at the contender's key, so that one snapshot also shows that key.
static rootcast_status find_predecessor(const struct call *call, const struct contender *contender, rootcast_bytes *predecessor) {
  char end[MAX_KEY_BYTES + 1];
  *(char *)mempcpy(end, contender->key.data, contender->key.size) = 0;
  // Only the keys of other locks make the second listing, which has no limit, necessary.
  for (rootcast_range range = {.end = {end, contender->key.size + 1}, .limit = 2};; range.limit = 0) {
    rootcast_options options = limit_options(call);
    rootcast_result queue;
    RETURN_IF_ERROR(rootcast_list_range(call->session, contender->prefix, range,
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

static rootcast_status wait_for_absence(const struct call *call, rootcast_bytes key) {
  rootcast_watch *watch = NULL;
  rootcast_status status = rootcast_open_watch(call->session, key, false, NULL, &watch);
  for (bool is_present = true; status == ROOTCAST_OK && is_present;) {
    rootcast_options options = limit_options(call);
    rootcast_result batch;
    status = rootcast_read_watch(watch, &options, &batch);
    is_present = batch.entry_count > 0 && batch.entries[0].modified_version != 0;
    rootcast_free_result(&batch);
  }
  rootcast_free_watch(watch);
  return status;
}

static rootcast_status wait_for_turn(const struct lock_call *lock_call) {
  for (;;) {
    rootcast_bytes predecessor = {0};
    RETURN_IF_ERROR(find_predecessor(&lock_call->call, lock_call->contender, &predecessor));
    if (predecessor.size == 0) return check_lock_call(lock_call);
    rootcast_status status = wait_for_absence(&lock_call->call, predecessor);
    free((void *)predecessor.data);
    RETURN_IF_ERROR(status);
  }
}

// Follows a call that failed with status, and returns the call's status.
static rootcast_status leave_queue(const struct lock_call *lock_call, rootcast_status status) {
  // The key is deleted in any case, so the outcome of its commit does not matter to the caller.
  if (status == ROOTCAST_OUTCOME_UNKNOWN)
    status = set_error(lock_call->call.is_canceled ? ROOTCAST_CANCELED : ROOTCAST_UNAVAILABLE, "%s", last_error.message);
  extend_error("; lock %s was not acquired", quote_bytes(lock_call->contender->prefix).text);
  char message[ROOTCAST_MESSAGE_BYTES];
  strcpy(message, last_error.message);
  struct call removal = {.session = lock_call->call.session, .deadline = read_clock() + REMOVAL_WAIT_TIMEOUT};
  if (remove_contender_key(&removal, lock_call->contender) == ROOTCAST_OK) {
    finish_contender(lock_call->contender);
  } else {
    abandon_contender(lock_call->contender, removal.session);
  }
  RETURN_IF_ERROR(check_lock_call(lock_call));
  strcpy(last_error.message, message);
  return status;
}

rootcast_status rootcast_lock(rootcast_session *session, rootcast_bytes name, rootcast_lease *lease,
                              const rootcast_options *options, rootcast_held_lock *lock) {
  REQUIRE_POINTER(lock);
  *lock = (rootcast_held_lock){0};
  struct lock_call lock_call = {.options = options ? *options : (rootcast_options){0}, .lease = lease};
  rootcast_options waiting = {
      .timeout_ms = lock_call.options.timeout_ms, .should_cancel = should_stop_waiting, .context = &lock_call};
  RETURN_IF_ERROR(start_call(&lock_call.call, session, &waiting));
  RETURN_IF_ERROR(check_key("lock name", name));
  RETURN_IF_ERROR(check_lock_call(&lock_call));
  char prefix[MAX_KEY_BYTES + 1];
  *(char *)mempcpy(prefix, name.data, name.size) = '/';
  // The client that keeps the key alive deletes it, since it may outlive the session's.
  struct contender *contender = lock_call.contender = create_contender(get_lease_client(lease), session, (rootcast_bytes){0});
  prepare_contender(contender, (rootcast_bytes){prefix, name.size + (name.data[name.size - 1] != '/')},
                    rootcast_get_lease_id(lease));
  rootcast_status status = enqueue_contender(&lock_call.call, contender);
  if (status == ROOTCAST_OK) status = wait_for_turn(&lock_call);
  if (status != ROOTCAST_OK) return leave_queue(&lock_call, status);
  memcpy(lock->key, contender->key.data, contender->key.size);
  lock->key_size = contender->key.size;
  lock->fencing_token = contender->token.version;
  if (finish_contender(contender)) return ROOTCAST_OK;
  *lock = (rootcast_held_lock){0};
  return check_lock_call(&lock_call);
}

rootcast_status rootcast_unlock(rootcast_session *session, const rootcast_held_lock *lock, const rootcast_options *options,
                                rootcast_token *token) {
  REQUIRE_POINTER(lock);
  rootcast_bytes key = {lock->key, lock->key_size};
  struct call call;
  RETURN_IF_ERROR(start_call(&call, session, options));
  RETURN_IF_ERROR(check_key("key", key));
  struct contender *contender = create_contender(session->client, session, key);
  rootcast_status status = run_commit(&call, SINGLE_OPERATION(ROOTCAST_DELETE, .key = key), token, NULL);
  if (status == ROOTCAST_OK) {
    finish_contender(contender);
  } else {
    abandon_contender(contender, session);
  }
  return status;
}
