// Leases, and the threads that renew them.
#include "internal.h"

// A condition variable's timeout omits a suspension of the machine. This bounds how late a renewal starts after one.
#define MAX_SLEEP SECOND

// The store expires a lease no sooner than ttl after a successful grant or renewal was sent.
struct renewal {
  int64_t send_time, ttl;
};

struct rootcast_lease {
  rootcast_session *session;
  uint64_t store, id;
  pid_t process; // the one that has thread
  pthread_t thread;
  pthread_cond_t stop_condition;
  atomic_bool is_stopped;
  // Guarded by state_mutex. The first failure is permanent.
  struct renewal renewal;
  rootcast_status status;
  char message[ROOTCAST_MESSAGE_BYTES];
  LIST_ENTRY(rootcast_lease) process_link;
};

// The leases that are not freed. Guarded by state_mutex.
static LIST_HEAD(lease_list, rootcast_lease) leases;

rootcast_status bind_lease_store(rootcast_session *session, uint64_t lease_id) {
  const rootcast_client *client = session->client;
  uint64_t grant_store = client->grant_store;
  if (!client->is_inherited_id_reused && client->inherited_lease.store != 0 && client->inherited_lease.version == lease_id)
    return advance_session(session, client->inherited_lease);
  // No store has a lease with the highest ID.
  if (rootcast_get_token(session).store != 0 || lease_id == UINT64_MAX) return ROOTCAST_OK;
  if (grant_store != 0 && !client->has_several_grant_stores) return advance_session(session, (rootcast_token){grant_store, 0});
  return set_error(ROOTCAST_INVALID_ARGUMENT,
                   "the store of lease %" PRIu64 " is unknown: expected a session that has observed a token of that store",
                   lease_id);
}

// Follows the session's grant or resumption of lease_id.
static void record_lease(rootcast_session *session, uint64_t lease_id) {
  rootcast_client *client = session->client;
  uint64_t first_store = 0, store = rootcast_get_token(session).store;
  if (client->inherited_lease.version == lease_id && client->inherited_lease.store != store)
    client->is_inherited_id_reused = true;
  if (!atomic_compare_exchange_strong(&client->grant_store, &first_store, store) && first_store != store)
    client->has_several_grant_stores = true;
}

rootcast_client *get_lease_client(const rootcast_lease *lease) { return lease->session->client; }

static rootcast_status renew_lease(struct call *call, uint64_t id, struct renewal *renewal) {
  struct request request = {.call = call};
  while (start_attempt(&request)) {
    struct buffer *frame = begin_frame(&request, TYPE_RENEW, TYPE_RENEW_REPLY);
    append_uint(frame, 1); // the count of leases
    append_uint(frame, id);
    if (!exchange_frames(&request)) continue;
    uint64_t version = take_uint(&request.reply), ttl_count = take_uint(&request.reply), ttl_ms = take_uint(&request.reply);
    require_valid(&request.reply, ttl_count == 1 && ttl_ms <= UINT32_MAX);
    // Only an expiry raises the session's token: background renewals must not slow its reads.
    if (!accept_reply(&request, ttl_ms == 0 ? version : 0)) continue;
    *renewal = (struct renewal){request.start_time, (int64_t)ttl_ms * MILLISECOND};
    if (ttl_ms == 0)
      request.status = set_error(ROOTCAST_LEASE_EXPIRED, "lease %" PRIu64 " does not exist at version %" PRIu64, id, version);
  }
  return request.status;
}

// Records status, or that the TTL has passed, unless the lease has already failed. The caller holds state_mutex.
static void update_status(rootcast_lease *lease, rootcast_status status) {
  if (lease->status != ROOTCAST_OK) return;
  bool is_retryable = rootcast_is_retryable(status);
  if (is_retryable || (status == ROOTCAST_OK && read_clock() >= lease->renewal.send_time + lease->renewal.ttl)) {
    status =
        set_error(ROOTCAST_LEASE_UNCONFIRMED, "lease %" PRIu64 " was not renewed within its TTL of %" PRId64 " ms%s%s", lease->id,
                  lease->renewal.ttl / MILLISECOND, is_retryable ? "; last error: " : "", is_retryable ? last_error.message : "");
  }
  lease->status = status;
  if (status != ROOTCAST_OK) strcpy(lease->message, last_error.message);
}

static bool is_lease_stopped(void *lease) { return ((rootcast_lease *)lease)->is_stopped; }

// Returns false once the lease has failed. The caller holds state_mutex.
static bool wait_for_renewal(rootcast_lease *lease, int64_t due_time) {
  for (int64_t delay; lease->status == ROOTCAST_OK && (delay = due_time - read_clock()) > 0;) {
    struct timespec wake_time = convert_to_timespec(read_monotonic_clock() + MIN(delay, MAX_SLEEP));
    pthread_cond_timedwait(&lease->stop_condition, &state_mutex, &wake_time);
  }
  return lease->status == ROOTCAST_OK;
}

static void *run_renewals(void *argument) {
  rootcast_lease *lease = argument;
  pthread_mutex_lock(&state_mutex);
  while (lease->status == ROOTCAST_OK) {
    struct renewal renewal = lease->renewal;
    // The jitter spreads the renewals of leases that were granted together.
    int64_t interval = renewal.ttl / RENEWALS_PER_TTL;
    if (!wait_for_renewal(lease, renewal.send_time + interval - draw_below(interval / 16))) break;
    pthread_mutex_unlock(&state_mutex);
    struct call call = {.session = lease->session,
                        .options = {.should_cancel = is_lease_stopped, .context = lease},
                        .deadline = renewal.send_time + renewal.ttl};
    rootcast_status status = renew_lease(&call, lease->id, &renewal);
    pthread_mutex_lock(&state_mutex);
    if (status == ROOTCAST_OK) lease->renewal = renewal;
    update_status(lease, status);
  }
  pthread_mutex_unlock(&state_mutex);
  return NULL;
}

static rootcast_status start_lease(rootcast_session *session, uint64_t id, struct renewal renewal, rootcast_lease **lease) {
  rootcast_lease *created = allocate_zeroed(sizeof *created);
  *created = (rootcast_lease){
      .session = session, .store = rootcast_get_token(session).store, .id = id, .process = getpid(), .renewal = renewal};
  pthread_condattr_t attributes;
  pthread_condattr_init(&attributes);
  pthread_condattr_setclock(&attributes, CLOCK_MONOTONIC);
  pthread_cond_init(&created->stop_condition, &attributes);
  pthread_condattr_destroy(&attributes);
  int cause = start_thread(&created->thread, run_renewals, created);
  if (cause != 0) {
    free(created);
    return set_error(ROOTCAST_OVERLOADED, "start the thread that renews lease %" PRIu64 ": %s", id, strerror(cause));
  }
  pthread_mutex_lock(&state_mutex);
  LIST_INSERT_HEAD(&leases, created, process_link);
  pthread_mutex_unlock(&state_mutex);
  *lease = created;
  return ROOTCAST_OK;
}

rootcast_status rootcast_grant_lease(rootcast_session *session, int64_t ttl_ms, const rootcast_options *options,
                                     rootcast_lease **lease) {
  REQUIRE_POINTER(lease);
  *lease = NULL;
  struct call call;
  RETURN_IF_ERROR(start_call(&call, session, options));
  RETURN_IF_ERROR(check_ttl(ttl_ms, SECOND / MILLISECOND));
  struct renewal renewal = {read_clock(), ttl_ms * MILLISECOND};
  rootcast_token token;
  RETURN_IF_ERROR(run_commit(&call, SINGLE_OPERATION(OPERATION_GRANT_LEASE, .ttl_ms = ttl_ms), &token, NULL));
  record_lease(session, token.version);
  bool is_renewal_due = read_clock() - renewal.send_time > renewal.ttl / RENEWALS_PER_TTL;
  rootcast_status status = is_renewal_due ? renew_lease(&call, token.version, &renewal) : ROOTCAST_OK;
  // The thread continues the renewal of a lease that cannot have expired.
  if (rootcast_is_retryable(status) && read_clock() < renewal.send_time + renewal.ttl) status = ROOTCAST_OK;
  if (status == ROOTCAST_OK) status = start_lease(session, token.version, renewal, lease);
  if (status == ROOTCAST_OK) return ROOTCAST_OK;
  // Any other status would mean that the grant was not applied.
  return set_error(ROOTCAST_OUTCOME_UNKNOWN, "lease %" PRIu64 " was granted, and its first renewal failed: %s", token.version,
                   last_error.message);
}

rootcast_status rootcast_resume_lease(rootcast_session *session, uint64_t lease_id, const rootcast_options *options,
                                      rootcast_lease **lease) {
  REQUIRE_POINTER(lease);
  *lease = NULL;
  struct call call;
  struct renewal renewal = {0};
  RETURN_IF_ERROR(start_call(&call, session, options));
  RETURN_IF_ERROR(bind_lease_store(session, lease_id));
  RETURN_IF_ERROR(renew_lease(&call, lease_id, &renewal));
  record_lease(session, lease_id);
  if (renewal.ttl > session->client->resumed_ttl) session->client->resumed_ttl = renewal.ttl;
  return start_lease(session, lease_id, renewal, lease);
}

// The caller holds state_mutex.
static void stop_lease(rootcast_lease *lease, rootcast_status status, const char *status_name, const char *cause) {
  lease->is_stopped = true;
  if (lease->status == ROOTCAST_OK) {
    lease->status = status;
    snprintf(lease->message, sizeof lease->message, "%s: lease %" PRIu64 " was %s", status_name, lease->id, cause);
  }
  pthread_cond_signal(&lease->stop_condition);
}

rootcast_status rootcast_revoke_lease(rootcast_session *session, uint64_t lease_id, const rootcast_options *options,
                                      rootcast_token *token) {
  struct call call;
  RETURN_IF_ERROR(start_call(&call, session, options));
  RETURN_IF_ERROR(run_commit(&call, SINGLE_OPERATION(OPERATION_REVOKE_LEASE, .lease_id = lease_id), token, NULL));
  uint64_t store = rootcast_get_token(session).store;
  pid_t process = getpid();
  pthread_mutex_lock(&state_mutex);
  for (rootcast_lease *next = LIST_FIRST(&leases); next; next = LIST_NEXT(next, process_link)) {
    if (next->id == lease_id && next->store == store && next->process == process)
      stop_lease(next, ROOTCAST_LEASE_EXPIRED, "lease expired", "revoked");
  }
  pthread_mutex_unlock(&state_mutex);
  return ROOTCAST_OK;
}

uint64_t rootcast_get_lease_id(const rootcast_lease *lease) {
  // No lease has the highest ID, so a put that names a failed grant is refused. With 0, its key would be permanent.
  return lease ? lease->id : UINT64_MAX;
}

rootcast_status rootcast_check_lease(rootcast_lease *lease) {
  REQUIRE_POINTER(lease);
  if (lease->process != getpid())
    return set_error(ROOTCAST_CLOSED, "lease %" PRIu64 " is not renewed in a forked child", lease->id);
  pthread_mutex_lock(&state_mutex);
  update_status(lease, lease->session->client->is_closed ? set_error(ROOTCAST_CLOSED, "the client was closed") : ROOTCAST_OK);
  rootcast_status status = lease->status;
  if (status != ROOTCAST_OK) strcpy(last_error.message, lease->message);
  pthread_mutex_unlock(&state_mutex);
  return status;
}

void rootcast_close_lease(rootcast_lease *lease) {
  if (!lease || lease->process != getpid()) return;
  pthread_mutex_lock(&state_mutex);
  stop_lease(lease, ROOTCAST_CLOSED, "closed", "closed");
  pthread_mutex_unlock(&state_mutex);
}

void rootcast_free_lease(rootcast_lease *lease) {
  if (!lease) return;
  pthread_mutex_lock(&state_mutex);
  LIST_REMOVE(lease, process_link);
  pthread_mutex_unlock(&state_mutex);
  if (lease->process == getpid()) {
    rootcast_close_lease(lease);
    pthread_join(lease->thread, NULL);
    pthread_cond_destroy(&lease->stop_condition);
  }
  free(lease);
}
