// Declarations that the library's files share.
// Times and durations are nanoseconds of CLOCK_BOOTTIME, which counts a suspension of the machine, as the store's leases do.
#ifndef ROOTCAST_INTERNAL_H
#define ROOTCAST_INTERNAL_H

#define _GNU_SOURCE
#include "bindings.h"
#include "constants.h"

#include <inttypes.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>
#include <sys/queue.h>
#include <sys/un.h>
#include <unistd.h>

#define MILLISECOND INT64_C(1000000)
#define SECOND (1000 * MILLISECOND)
// Adding a time to NEVER does not overflow.
#define NEVER (INT64_MAX / 2)

#define RETURN_IF_ERROR(expression) \
  do { \
    rootcast_status returned_status = (expression); \
    if (returned_status != ROOTCAST_OK) return returned_status; \
  } while (0)
#define REQUIRE_POINTER(pointer) \
  do { \
    if (!(pointer)) return set_error(ROOTCAST_INVALID_ARGUMENT, #pointer " is NULL"); \
  } while (0)

// system.c

// These abort the process if memory is exhausted.
void *allocate_zeroed(size_t size);
void *resize_memory(void *memory, size_t size);
rootcast_bytes copy_bytes(rootcast_bytes bytes);
void fill_random(void *memory, size_t size);
// Returns a random number in [0, limit).
int64_t draw_below(int64_t limit);
int64_t read_clock(void);
// Returns the result of pthread_create. The thread takes none of the program's signals.
int start_thread(pthread_t *thread, void *(*run)(void *), void *argument);
// Only for the deadline of a condition variable.
int64_t read_monotonic_clock(void);
struct timespec convert_to_timespec(int64_t time);

// error.c

extern _Thread_local rootcast_error last_error;

struct quoted {
  char text[264];
};

// Sets last_error.message, which may be among the arguments, and returns status.
__attribute__((format(printf, 2, 3))) rootcast_status set_error(rootcast_status status, const char *format, ...);
__attribute__((format(printf, 1, 2))) void extend_error(const char *format, ...);
struct quoted quote_bytes(rootcast_bytes bytes);
rootcast_status check_limit(const char *quantity, size_t actual, size_t limit);
rootcast_status check_bytes(const char *name, rootcast_bytes bytes, size_t limit);
rootcast_status check_key(const char *name, rootcast_bytes key);

// codec.c

struct buffer {
  char *data;
  size_t size, capacity;
};

// After a failure, every field decodes as zero.
struct decoder {
  rootcast_bytes rest;
  bool has_failed;
};

void reserve_capacity(struct buffer *buffer, size_t capacity);
void append_raw(struct buffer *buffer, const void *data, size_t size);
void append_uint(struct buffer *buffer, uint64_t value);
void append_int(struct buffer *buffer, int64_t value);
void append_bytes(struct buffer *buffer, rootcast_bytes bytes);
// Makes the decoder fail unless is_valid.
void require_valid(struct decoder *decoder, bool is_valid);
rootcast_bytes take_raw(struct decoder *decoder, uint64_t size);
uint64_t take_uint(struct decoder *decoder);
int64_t take_int(struct decoder *decoder);
rootcast_bytes take_bytes(struct decoder *decoder);
int compare_bytes(rootcast_bytes left, rootcast_bytes right);

// pool.c

// Guards all state that threads share, so that one fork handler covers it. It is never held during a wait.
extern pthread_mutex_t state_mutex;

// A connection is idle, or belongs to one attempt. Closing it is how a request is abandoned.
struct connection {
  LIST_ENTRY(connection) process_link;
  struct connection *next_idle;
  struct endpoint *endpoint;
  int socket; // -1 in a forked child
  bool is_reusable;
  uint64_t request_id; // of the last request, or zero for Hello
  // store is zero if the broker has no root. The others are the highest that it has reported.
  uint64_t store, version, log_index;
  int64_t log_index_time; // of its report
  uint64_t revision;      // wire.Welcome.Revision
  uint64_t merger_id;     // zero if the broker takes no wire.Fence
  struct buffer output, input;
  size_t input_offset; // of the first frame that was not returned
};

struct endpoint {
  struct sockaddr_un address;
  struct connection *idle;
  size_t idle_count;
  // When the first attempt that was abandoned since the broker's last input began to wait, or zero.
  _Atomic int64_t silence_start_time;
  _Atomic bool was_welcomed;
};

// Returns an unconnected socket, or NULL with errno.
struct connection *create_connection(struct endpoint *endpoint);
struct connection *take_idle_connection(struct endpoint *endpoint);
void release_connection(struct connection *connection);
void destroy_connection(struct connection *connection);
bool is_connection_open(const struct connection *connection);
void close_idle_connections(struct endpoint *endpoint);
void interrupt_connections(const struct endpoint *endpoint);

// client.c

struct rootcast_client {
  atomic_bool is_closed;
  atomic_bool is_closing;      // set before is_closed, while contenders are drained
  _Atomic int64_t resumed_ttl; // the longest of a lease that a session has resumed
  // Guarded by state_mutex. removal_thread deletes abandoned contenders while is_removing, and is joinable in removal_process.
  pthread_t removal_thread;
  pid_t removal_process;
  bool is_removing;
  atomic_size_t preferred_index; // the last endpoint on which a failover succeeded
  // The store of the first lease that a session was granted or resumed, and whether a later one was in another.
  _Atomic uint64_t grant_store;
  atomic_bool has_several_grant_stores;
  rootcast_token inherited_lease; // $ROOTCAST_LEASE, or zero
  // Whether another store has granted the ID of inherited_lease to this client.
  atomic_bool is_inherited_id_reused;
  size_t endpoint_count;
  struct endpoint endpoints[];
};

// session.c

struct rootcast_session {
  rootcast_client *client;
  rootcast_token token; // store is set once, and version only grows
  // Set once the session has committed, observed a token, or read at Latest. It is set after token and read before it.
  atomic_bool is_established;
  _Atomic int64_t commits_end_time; // kv.CommitMeter
  struct round *rounds;
};

rootcast_status check_token(rootcast_token token);
// Succeeds if token is zero or belongs to store.
rootcast_status check_store(rootcast_token token, uint64_t store);
rootcast_status advance_session(rootcast_session *session, rootcast_token token);

// round.c

// The round that a rank joined. ticket is zero if there is none.
struct joined_round {
  uint64_t position, ticket;
  // If ticket is zero, an allgather's value may be stored under this ticket, which no arrival has used. The next call reuses it.
  uint64_t value_ticket;
  bool is_since; // position is the version of a wire.ResumeSince
};

typedef enum { ROUND_BUSY, ROUND_ACQUIRED, ROUND_ENDED } round_access;

struct barrier;

void free_rounds(rootcast_session *session);
// With ROUND_ACQUIRED it sets joined, and release_round or end_round must follow.
round_access acquire_round(const struct round_call *call, struct barrier *acquirer, struct joined_round *joined);
// Returns the acquirer of the round if this thread is running its should_cancel, and otherwise NULL.
struct barrier *find_interrupted_acquirer(const struct round_call *call);
void release_round(const struct round_call *call, struct joined_round joined);
// Takes the values of outcome, and copies last_error if it is a failure.
void end_round(const struct round_call *call, struct round_outcome outcome);
// Follows end_round or ROUND_ENDED. It sets call->outcome, and last_error if that is a failure.
rootcast_status read_outcome(struct round_call *call);
// Follows acknowledge_outcome. The caller frees result.
void take_gathered_values(const struct round_call *call, rootcast_result *result);

// call.c

// One call of the public API, which makes one request after another.
struct call {
  rootcast_session *session;
  rootcast_options options;
  int64_t deadline, restart_backoff, cancellation_check_time;
  bool is_canceled;
  // cancellation_descriptor stays readable, so a call that continues must not poll it again.
  bool has_cancellation_event;
  // Input on this connection, unless it is NULL, sets is_interrupted, which ends the current request.
  const struct connection *interrupting_connection;
  bool is_interrupted;
  // Set by a call from this one's should_cancel that has continued its work. It ends the current request, whose reply is ignored.
  bool is_preempted;
  struct commit *fence_commit; // set during run_fence_commit
  uint64_t broker_version;
  // The error that a timeout reports.
  rootcast_status last_status;
  char last_message[ROOTCAST_MESSAGE_BYTES];
};

// One request across its attempts. Its user sets call, and then runs this loop to its end:
//
//   while (start_attempt(&request)) {
//     append_uint(begin_frame(&request, TYPE_X, TYPE_X_REPLY), field);
//     if (exchange_frames(&request)) accept_reply(&request, take_uint(&request.reply));
//   }
//   return request.status;
struct request {
  struct call *call;
  int64_t extra_timeout; // added to each attempt's
  bool needs_log_index;  // set for a commit
  rootcast_status status;
  rootcast_token token; // of the accepted reply

  // The current attempt.
  struct connection *connection;
  int64_t start_time, timeout, activity_time, next_tick_time;
  int silent_tick_count;
  size_t frame_offset; // of the last frame in the connection's output
  uint64_t first_id;   // of the attempt's frames, whose IDs are consecutive
  size_t reply_index;  // of the frame that reply answers
  message_type reply_type;
  bool was_sent, was_refused;
  struct decoder reply;

  // The schedule of attempts.
  size_t first_index, failure_count, rejection_count;
  int64_t base_timeout, backoff;
};

rootcast_status start_call(struct call *call, rootcast_session *session, const rootcast_options *options);
bool has_call_ended(const struct call *call);
// Sets the error of a call that has ended.
rootcast_status describe_call_end(const struct call *call);
// Set while the thread is in wait_for_events, where a signal handler or should_cancel finds its call in a consistent state.
extern _Thread_local atomic_bool is_thread_waiting;
// Waits for events on socket, which may be -1, until a time or a signal. It runs should_cancel without an event, and every tick.
void wait_for_events(struct call *call, int socket, short events, int64_t until);
void sleep_before_retry(struct call *call, int64_t *backoff);
void record_failure(struct call *call, rootcast_status status);
// Ends the previous attempt. Returns true with a connection to the session's store if another is due.
bool start_attempt(struct request *request);
// Shortens an attempt's timeout so that the broker's own error arrives before the call's deadline.
int64_t limit_timeout(const struct request *request, int64_t timeout);
// Follows the decoding of a reply. Reports whether it was valid, and then raises the session to version.
bool accept_reply(struct request *request, uint64_t version);

// connection.c. A function that fails sets request->status.

bool dial_endpoint(struct request *request, struct endpoint *endpoint);
// Encodes a request's header and its Timeout, and returns the buffer for its other fields.
struct buffer *begin_frame(struct request *request, message_type type, message_type reply_type);
// begin_frame for an attempt that sends several frames together, and then calls await_reply for each. Replies have any order.
struct buffer *begin_pipelined_frame(struct request *request, message_type type, message_type reply_type, size_t frame_index);
// begin_frame for a message that has no Timeout and no reply.
struct buffer *begin_one_way_frame(struct request *request, message_type type, uint64_t id);
bool send_frame(struct request *request);
// Returns true once request->status is the attempt's result, or false at the time until.
bool await_reply(struct request *request, int64_t until);
// Sends the frame, and reports whether request->reply holds the expected type of reply.
bool exchange_frames(struct request *request);
void abandon_attempt(struct request *request, const char *reason);

// commit.c

#define SINGLE_OPERATION(...) ((rootcast_txn){.operations = &(rootcast_operation){__VA_ARGS__}, .operation_count = 1})

rootcast_status check_ttl(int64_t ttl_ms, int64_t min_ttl_ms);
rootcast_status check_txn(rootcast_txn txn);
rootcast_status run_commit(struct call *call, rootcast_txn txn, rootcast_token *token, int64_t *sums);

// The encoding of a commit, whose owner frees body. store is zero unless the commit's outcome is unknown.
// It is also valid while the commit's thread is in wait_for_events.
struct sent_commit {
  struct buffer body;
  uint64_t store;
};

// Commits a valid txn at most once across all calls with sent, which starts as zero. keys is as in rootcast_commit_with_keys.
rootcast_status run_repeatable_commit(struct call *call, rootcast_txn txn, struct sent_commit *sent, rootcast_result *keys);

// barrier.c, for the writes of a fence.

// Returns the wire.ComputeMergeGroup of the barrier, or zero if its arrival cannot travel with a commit on connection.
uint64_t compute_merge_group(const struct barrier *barrier, const struct connection *connection);
// These encode and decode what a wire.Fence and its reply add to a commit.
void append_fence_arrival(struct buffer *frame, struct barrier *barrier, const struct connection *connection);
void take_fence_arrival(struct decoder *reply, struct barrier *barrier, bool is_applied);
// Follows a wire.Fence without an outcome, whose rank may have arrived.
void resume_fence_arrival(struct barrier *barrier);
// Commits a valid txn, together with the arrival at barrier if that is possible. It is in commit.c.
rootcast_status run_fence_commit(struct call *call, rootcast_txn txn, struct barrier *barrier, rootcast_token *token);
// Runs the attempts of a call's fence_commit for that call, or for one nested in it, which preempts the attempt in progress.
rootcast_status continue_fence_commit(struct call *call, struct commit *commit, rootcast_token *token);

// move.c

enum { SEQUENCE_DIGITS = 20 };

// Decodes the result of a move or a copy, and returns its count. keys may be NULL, and otherwise has only its snapshot set.
int64_t take_transfer(struct decoder *reply, rootcast_bytes destination, uint64_t *integer_count, rootcast_result *keys);
// Fills the element of keys of each sequential put, which has only its snapshot set.
void generate_sequential_keys(rootcast_txn txn, rootcast_result *keys);

// contender.c

// A key of a lock that no caller holds. A call owns it until abandon_contender, and its client's removal thread afterwards.
struct contender {
  TAILQ_ENTRY(contender) process_link;
  pid_t process;
  pthread_t thread; // that of the call
  rootcast_client *client;
  bool is_abandoned;
  bool is_drained; // the client is closing, and deletes the key without the call
  int64_t retry_time;
  // key is empty until the commit that puts it has succeeded. enqueue_contender sets token to that commit's.
  rootcast_bytes key;
  rootcast_token token;
  // These repeat that commit.
  rootcast_bytes prefix;
  uint64_t lease_id;
  char value[LOCK_VALUE_BYTES + 1];
  struct sent_commit commit;
};

// Copies key, which client deletes if it is abandoned. finish_contender or abandon_contender must follow.
struct contender *create_contender(rootcast_client *client, const rootcast_session *session, rootcast_bytes key);
// These give a contender without a key its key.
void prepare_contender(struct contender *contender, rootcast_bytes prefix, uint64_t lease_id);
rootcast_status enqueue_contender(struct call *call, struct contender *contender);
// Deletes the key that enqueue_contender may have put.
rootcast_status remove_contender_key(struct call *call, struct contender *contender);
// Frees a contender whose key is held or deleted. Returns false if a closing client deletes the key.
bool finish_contender(struct contender *contender);
// Has the key deleted in the background.
void abandon_contender(struct contender *contender, const rootcast_session *session);
// Ends each wait for a lock, and waits for a limited time until the keys are deleted.
void drain_contenders(rootcast_client *client);
// Follows rootcast_close_client.
void join_removals(rootcast_client *client);

// lease.c

rootcast_client *get_lease_client(const rootcast_lease *lease);
// Must succeed before session sends lease_id, which a forced recovery or a bootstrap reuses.
rootcast_status bind_lease_store(rootcast_session *session, uint64_t lease_id);

// freshness.c

// A wire.Freshness.
struct freshness {
  freshness_mode mode;
  uint64_t version, staleness_ms;
};

rootcast_status check_freshness(const rootcast_options *options);
struct freshness select_freshness(const rootcast_session *session, const rootcast_options *options);
void append_freshness(struct buffer *buffer, struct freshness freshness);

// result.c

// An entry whose value may not be fetched yet. entry.value is then the hash of its manifest.
struct item {
  rootcast_entry entry;
  size_t size;
};

// The items of one snapshot.
struct items {
  rootcast_token snapshot;
  struct item *elements;
  size_t count, capacity;
  // The progress of fetch_chunked_values: partial_value belongs to the item at fetched_count. Later items may be complete.
  size_t fetched_count;
  struct buffer partial_value;
  int64_t pin_time;
};

void push_item(struct items *items, struct item item);
// Makes one allocation for the key and the value. Every entry of a result has that layout.
rootcast_entry copy_entry(rootcast_bytes key, rootcast_bytes value, uint64_t version);
void free_entry(rootcast_entry entry);
void truncate_items(struct items *items, size_t count);
void free_items(struct items *items);
void take_item(struct decoder *decoder, rootcast_bytes key, bool has_value, struct items *items);
rootcast_status fetch_chunked_values(struct call *call, struct items *items);
// Completes items->partial_value with the bytes of a chunked item from start on.
rootcast_status fetch_value_suffix(struct call *call, struct items *items, const struct item *item, size_t start);
// Fills the empty buffer hashes with the hash of each full chunk of item.
rootcast_status fetch_chunk_hashes(struct call *call, uint64_t version, const struct item *item, struct buffer *hashes);
// start_call for a read. It clears result.
rootcast_status start_read(struct call *call, rootcast_session *session, const rootcast_options *options,
                           rootcast_result *result);
// Reports whether a read that returned status must start again, because a snapshot that the broker chose has expired.
bool should_restart(struct call *call, rootcast_status status, struct items *items);
// Ends a read that returned status. It frees items, or moves them to result.
rootcast_status finish_read(struct call *call, struct freshness freshness, rootcast_status status, struct items *items,
                            rootcast_result *result);

// read.c

rootcast_status report_absent_key(rootcast_bytes key, rootcast_token snapshot);
rootcast_status read_items(struct call *call, message_type type, struct freshness freshness, const rootcast_bytes *keys,
                           size_t key_count, struct items *items);

// list.c

// The first key of a page, or its end in a reverse listing. It is empty before the first page and after the last.
struct cursor {
  char data[MAX_BOUND_BYTES];
  size_t size;
  bool is_reverse;
};

// Decodes and accepts a wire.ListReply, or a wire.WatchReply if watch_base is not NULL. A failure changes no output.
bool accept_page(struct request *request, bool has_values, struct cursor *cursor, struct items *items, uint64_t *watch_base);
// Continues from cursor. After a failure, cursor and items hold the received pages.
rootcast_status list_items(struct call *call, struct freshness freshness, rootcast_bytes prefix, unsigned flags,
                           struct cursor *cursor, struct items *items);
// list_items for the keys in range.
rootcast_status list_pages(struct call *call, struct freshness freshness, rootcast_bytes prefix, rootcast_range range,
                           unsigned flags, struct cursor *cursor, struct items *items);

// watch.c, for followers too.

// An incomplete batch. It outlives a timeout, so that short calls complete a long transfer.
struct transfer {
  bool is_state, has_all_keys;
  bool is_truncated; // the snapshot may have keys after those of items
  struct cursor cursor;
  uint64_t base_version;
  struct items items;
};

void reset_transfer(struct transfer *transfer);
// Receives the next page of the changes after since_version. With should_wait, a request outlasts the usual attempt timeout.
rootcast_status poll_page(struct call *call, rootcast_bytes key, bool is_prefix, uint64_t since_version, bool should_wait,
                          struct transfer *transfer);
// Reports whether a transfer that ended with status has expired or is empty, and then resets it.
bool should_poll_again(struct call *call, rootcast_status status, rootcast_bytes key, struct transfer *transfer);
// finish_read for a transfer, which is kept if a later call can continue it.
rootcast_status finish_transfer(struct call *call, struct freshness freshness, rootcast_status status, struct transfer *transfer,
                                rootcast_result *result);

#endif
