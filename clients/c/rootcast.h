// The C client of Rootcast. See docs/c.md.
//
// A call blocks, and reconnects, fails over and retries until its timeout. Clients, sessions and
// leases are safe for concurrent use, and clients and sessions remain usable in a forked child.
// options may always be NULL, and so may the outputs named token, sum, sums and results of a write or barrier.
#ifndef ROOTCAST_H
#define ROOTCAST_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

#define ROOTCAST_VERSION "0.10.0"

// Errors

// The values below ROOTCAST_CANCELED are those of the wire format.
typedef enum {
  ROOTCAST_OK,
  ROOTCAST_NOT_FRESH,   // retryable: the version, key or change did not arrive in time
  ROOTCAST_UNAVAILABLE, // retryable
  ROOTCAST_OVERLOADED,  // retryable
  ROOTCAST_NOT_FOUND,
  ROOTCAST_CONDITION_FAILED,
  ROOTCAST_OUTCOME_UNKNOWN, // a write was applied once or not at all; after any other error, not at all
  ROOTCAST_WRONG_STORE,
  ROOTCAST_SNAPSHOT_EXPIRED,
  ROOTCAST_BARRIER_ABORTED,
  ROOTCAST_TOO_LARGE,
  ROOTCAST_QUOTA_EXCEEDED,
  ROOTCAST_PERMISSION_DENIED,
  ROOTCAST_INVALID_ARGUMENT,
  ROOTCAST_LEASE_EXPIRED,
  ROOTCAST_KEY_EXISTS, // a destination key of a move or a copy
  ROOTCAST_CANCELED = 256,
  ROOTCAST_CLOSED,
  ROOTCAST_LEASE_UNCONFIRMED, // no renewal succeeded for a whole TTL
  ROOTCAST_VALUE_REPLACED     // a followed value no longer starts with the bytes before the follower's offset
} rootcast_status;

// Names a snapshot of one store. The zero token names none.
typedef struct {
  uint64_t store, version;
} rootcast_token;

enum { ROOTCAST_MESSAGE_BYTES = 1024, ROOTCAST_MAX_MISSING_RANKS = 1024, ROOTCAST_TOKEN_BYTES = 38 };

typedef struct {
  char message[ROOTCAST_MESSAGE_BYTES];
  // For ROOTCAST_CONDITION_FAILED: the index of the first false condition.
  size_t failed_condition;
  // For ROOTCAST_CONDITION_FAILED and ROOTCAST_NOT_FOUND: the snapshot.
  rootcast_token token;
  // For ROOTCAST_BARRIER_ABORTED: the number of missing ranks (0 if unknown), and the lowest listed_count of them.
  uint32_t missing_count, listed_count, missing_ranks[ROOTCAST_MAX_MISSING_RANKS];
  // For rootcast_fence: its writes were applied, and its barrier then failed.
  bool are_writes_applied;
} rootcast_error;

// Describes the failure of this thread's last call. The thread's next call overwrites it.
const rootcast_error *rootcast_get_error(void);
bool rootcast_is_retryable(rootcast_status status);

// Options

typedef enum {
  ROOTCAST_SESSION,
  ROOTCAST_AT_LEAST, // needs options.token, which ROOTCAST_LATEST and ROOTCAST_MAX_STALENESS also accept
  ROOTCAST_LATEST,
  ROOTCAST_MAX_STALENESS,
  ROOTCAST_EVENTUAL,
  ROOTCAST_EXACT // exactly options.token, or ROOTCAST_SNAPSHOT_EXPIRED
} rootcast_freshness;

#define ROOTCAST_DEFAULT_TIMEOUT_MS 60000
#define ROOTCAST_NO_TIMEOUT INT64_MAX

// Zero selects each field's default.
typedef struct {
  int64_t timeout_ms;
  rootcast_freshness freshness;
  rootcast_token token;
  int64_t max_staleness_ms;
  // A waiting call runs this after a signal and every 400 ms. If it returns true, the call fails.
  bool (*should_cancel)(void *context);
  void *context;
} rootcast_options;

typedef struct {
  const char *data;
  size_t size;
} rootcast_bytes;

// Returns the bytes of a NUL-terminated string, without a copy.
rootcast_bytes rootcast_wrap_string(const char *text);

// Clients, sessions and tokens

typedef struct rootcast_client rootcast_client;
typedef struct rootcast_session rootcast_session;

// endpoints holds paths of brokers' Unix sockets, separated by commas. NULL selects $ROOTCAST_ENDPOINT.
rootcast_status rootcast_dial(const char *endpoints, const rootcast_options *options, rootcast_client **client);
// Makes current and later calls fail with ROOTCAST_CLOSED, or ROOTCAST_OUTCOME_UNKNOWN for a commit that was sent.
// It first waits until unfinished or failed lock and unlock calls have deleted their keys: for at most 1 s, or the TTL of a
// resumed lease, which another process may keep alive, up to 30 s. exit waits as long, but only for calls that have failed.
void rootcast_close_client(rootcast_client *client);
// Free watches, followers and leases before their session, and sessions before their client.
void rootcast_free_client(rootcast_client *client);

rootcast_session *rootcast_new_session(rootcast_client *client);
void rootcast_free_session(rootcast_session *session);
// Returns the newest snapshot that the session wrote, read or observed.
rootcast_token rootcast_get_token(const rootcast_session *session);
// Makes the session's later reads at least as new as token.
rootcast_status rootcast_observe(rootcast_session *session, rootcast_token token);
char *rootcast_format_token(rootcast_token token, char text[ROOTCAST_TOKEN_BYTES]);
rootcast_status rootcast_parse_token(const char *text, rootcast_token *token);

// Writes

typedef enum {
  ROOTCAST_VERSION_EQUALS = 1, // version 0 means absent
  ROOTCAST_VALUE_EQUALS,
  ROOTCAST_ABSENT,
  ROOTCAST_UNCHANGED_SINCE,
  ROOTCAST_PREFIX_UNCHANGED_SINCE // key ends in "/"; needs feature level 7
} rootcast_condition_kind;

typedef struct {
  rootcast_condition_kind kind;
  rootcast_bytes key, value;
  uint64_t version;
} rootcast_condition;

typedef enum {
  ROOTCAST_PUT = 1,
  ROOTCAST_DELETE,
  ROOTCAST_DELETE_PREFIX,     // key ends in "/" and has no empty component
  ROOTCAST_DELETE_RAW_PREFIX, // "job/1" also deletes "job/10"
  ROOTCAST_ADD,               // adds delta to a decimal value; an absent key counts as 0
  ROOTCAST_APPEND,
  // Puts that are skipped unless the earlier operations leave the key absent, or present. They need feature level 7.
  ROOTCAST_PUT_IF_ABSENT = 9,
  ROOTCAST_PUT_IF_PRESENT,
  // These need feature level 7 too. Their prefixes end in "/". See docs/queues.md.
  ROOTCAST_PUT_SEQUENTIAL, // puts a new key under the prefix key; such keys sort in commit order
  ROOTCAST_DELETE_RANGE,   // deletes from key up to, but excluding, value
  // Each takes the first delta keys, or ROOTCAST_ALL_KEYS, from the prefix key to the prefix value.
  ROOTCAST_MOVE,
  ROOTCAST_MOVE_OVERWRITING,
  ROOTCAST_COPY,
  ROOTCAST_COPY_OVERWRITING
} rootcast_operation_kind;

#define ROOTCAST_ALL_KEYS INT32_MAX

typedef struct {
  rootcast_operation_kind kind;
  rootcast_bytes key, value;
  int64_t delta;
  // One of these, unless it is zero, limits the life of the key of a put, or of the new keys of a move or a copy.
  uint64_t lease_id;
  int64_t ttl_ms;
} rootcast_operation;

typedef struct {
  const rootcast_condition *conditions;
  size_t condition_count;
  const rootcast_operation *operations;
  size_t operation_count;
} rootcast_txn;

// Applies txn atomically and at most once. sums receives the new value of each ROOTCAST_ADD, in order.
rootcast_status rootcast_commit(rootcast_session *session, rootcast_txn txn, const rootcast_options *options,
                                rootcast_token *token, int64_t *sums);
// Like rootcast_commit, but results receives one element for each operation: the new value of a ROOTCAST_ADD,
// 1 for a conditional put that was applied, the number of moved or copied keys, and otherwise 0.
rootcast_status rootcast_commit_with_results(rootcast_session *session, rootcast_txn txn, const rootcast_options *options,
                                             rootcast_token *token, int64_t *results);
rootcast_status rootcast_put(rootcast_session *session, rootcast_bytes key, rootcast_bytes value, const rootcast_options *options,
                             rootcast_token *token);
rootcast_status rootcast_delete(rootcast_session *session, rootcast_bytes key, const rootcast_options *options,
                                rootcast_token *token);
rootcast_status rootcast_delete_prefix(rootcast_session *session, rootcast_bytes prefix, const rootcast_options *options,
                                       rootcast_token *token);
rootcast_status rootcast_add(rootcast_session *session, rootcast_bytes key, int64_t delta, const rootcast_options *options,
                             int64_t *sum);

// Reads

// A NUL byte follows key and value. It is not part of their sizes.
typedef struct {
  rootcast_bytes key, value;
  // Zero for an absent or deleted key, and for a deeper component in a one-level listing.
  uint64_t modified_version;
} rootcast_entry;

// Every read overwrites its result, which the caller frees. After an error it has no entries.
typedef struct {
  rootcast_token snapshot;
  rootcast_entry *entries;
  size_t entry_count;
  bool is_reset; // in a watch: entries is the target's whole state
} rootcast_result;

enum { ROOTCAST_ONE_LEVEL = 1, ROOTCAST_KEYS_ONLY = 2, ROOTCAST_REVERSE = 4 };

// Selects among the keys of a prefix. A zero field is no restriction.
typedef struct {
  rootcast_bytes start, end; // whole keys; end is excluded, also with ROOTCAST_REVERSE
  uint64_t limit;            // of the number of entries
} rootcast_range;

void rootcast_free_result(rootcast_result *result);
// Returns one entry, or ROOTCAST_NOT_FOUND.
rootcast_status rootcast_get(rootcast_session *session, rootcast_bytes key, const rootcast_options *options,
                             rootcast_result *result);
// Returns an entry for each key, from one snapshot. Without keys it only waits for that snapshot.
rootcast_status rootcast_get_many(rootcast_session *session, const rootcast_bytes *keys, size_t key_count,
                                  const rootcast_options *options, rootcast_result *result);
rootcast_status rootcast_wait_for_key(rootcast_session *session, rootcast_bytes key, const rootcast_options *options,
                                      rootcast_result *result);
// Returns all keys that start with prefix, in order and from one snapshot.
rootcast_status rootcast_list(rootcast_session *session, rootcast_bytes prefix, unsigned flags, const rootcast_options *options,
                              rootcast_result *result);
// Like rootcast_list, for the keys in range.
rootcast_status rootcast_list_range(rootcast_session *session, rootcast_bytes prefix, rootcast_range range, unsigned flags,
                                    const rootcast_options *options, rootcast_result *result);
// Counts the keys that rootcast_list_range would return, in logarithmic time. snapshot may be NULL.
rootcast_status rootcast_count(rootcast_session *session, rootcast_bytes prefix, rootcast_range range,
                               const rootcast_options *options, uint64_t *key_count, rootcast_token *snapshot);

// Queues

// Like rootcast_commit_with_results, but keys also receives one result for each operation, which the caller frees.
// Its entries have no values, and name the new keys of a sequential put, a move or a copy. A commit returns 16 KiB of the
// names of moved and copied keys, so a large move has only its first ones.
rootcast_status rootcast_commit_with_keys(rootcast_session *session, rootcast_txn txn, const rootcast_options *options,
                                          rootcast_token *token, int64_t *results, rootcast_result *keys);

// Barriers

// Returns once ranks 0 to size-1 have arrived. token covers their earlier writes. If the round
// ends just as a call times out, the session's next call for name and rank gets that outcome.
rootcast_status rootcast_barrier(rootcast_session *session, rootcast_bytes name, int rank, int size,
                                 const rootcast_options *options, rootcast_token *token);
// Commits operations and then calls rootcast_barrier, normally in one request. The writes apply at most once. After a failure,
// they were applied if the error has are_writes_applied, may have been for ROOTCAST_OUTCOME_UNKNOWN, and otherwise were not.
// Another fence would write again, so rootcast_barrier is the call that resumes the round.
rootcast_status rootcast_fence(rootcast_session *session, rootcast_bytes name, int rank, int size,
                               const rootcast_operation *operations, size_t operation_count, const rootcast_options *options,
                               rootcast_token *token);
// Returns an entry with the value of each rank, in rank order. Their keys mean nothing. It is also a barrier, and leaves no keys.
// After a failure, the session's next call for name and rank resumes the round, and should pass the same value.
rootcast_status rootcast_allgather(rootcast_session *session, rootcast_bytes name, int rank, int size, rootcast_bytes value,
                                   const rootcast_options *options, rootcast_result *result);

// Watches

typedef struct rootcast_watch rootcast_watch;

// The first batch is the target's state, as fresh as options require. With ROOTCAST_EXACT,
// the caller has the state at options->token, and receives only later changes.
rootcast_status rootcast_open_watch(rootcast_session *session, rootcast_bytes key, bool is_prefix,
                                    const rootcast_options *options, rootcast_watch **watch);
// Waits for the next batch. An error loses no change. One thread at a time may read a watch.
// After a timeout, the next call continues an incomplete batch.
rootcast_status rootcast_read_watch(rootcast_watch *watch, const rootcast_options *options, rootcast_result *result);
void rootcast_free_watch(rootcast_watch *watch);

// Followers. Their first snapshot is as fresh as options require, which must not be ROOTCAST_EXACT.

typedef struct rootcast_follower rootcast_follower;

// Follows an appended value. Each result has one entry, and their values together are the key's value in the last snapshot,
// from offset on. offset refers to the value in the first snapshot. With offset 0, the follower waits for an absent key.
// A read fails with ROOTCAST_NOT_FOUND once the key is deleted, and with ROOTCAST_VALUE_REPLACED if an earlier byte changes.
rootcast_status rootcast_follow(rootcast_session *session, rootcast_bytes key, size_t offset, const rootcast_options *options,
                                rootcast_follower **follower);
// Follows the sequential keys under prefix that are above after_key, which may be empty, in order. It misses only those that
// are deleted before it reads them, however long its consumer stalls.
rootcast_status rootcast_follow_sequence(rootcast_session *session, rootcast_bytes prefix, rootcast_bytes after_key,
                                         const rootcast_options *options, rootcast_follower **follower);
// Waits for at least one entry. An error loses nothing, and after a timeout the next call continues an incomplete transfer.
// One thread at a time may read a follower.
rootcast_status rootcast_read_follower(rootcast_follower *follower, const rootcast_options *options, rootcast_result *result);
void rootcast_free_follower(rootcast_follower *follower);

// Leases. With a wrong clock, a later store can repeat an ID. So observe a token of the lease's store before you use
// an ID from another client.

// Owns a thread that renews a lease. A forked child does not renew its parent's leases.
typedef struct rootcast_lease rootcast_lease;

rootcast_status rootcast_grant_lease(rootcast_session *session, int64_t ttl_ms, const rootcast_options *options,
                                     rootcast_lease **lease);
rootcast_status rootcast_resume_lease(rootcast_session *session, uint64_t lease_id, const rootcast_options *options,
                                      rootcast_lease **lease);
// Ends a lease and deletes its keys in one commit.
rootcast_status rootcast_revoke_lease(rootcast_session *session, uint64_t lease_id, const rootcast_options *options,
                                      rootcast_token *token);
uint64_t rootcast_get_lease_id(const rootcast_lease *lease);
// Returns ROOTCAST_OK while the lease is renewed and cannot have expired. An error is permanent.
rootcast_status rootcast_check_lease(rootcast_lease *lease);
// Stops the renewals, and makes a rootcast_lock that waits with lease fail with ROOTCAST_CLOSED. The lease then expires,
// unless another process renews it.
void rootcast_close_lease(rootcast_lease *lease);
// Closes and frees a lease that no other thread uses.
void rootcast_free_lease(rootcast_lease *lease);

// Locks

typedef struct {
  // Higher for each later holder. It is the modified version of key, so ROOTCAST_VERSION_EQUALS can guard a commit.
  uint64_t fencing_token;
  size_t key_size;
  char key[1024 + 1];
} rootcast_held_lock;

// Waits for the lock called name, which then lasts until rootcast_unlock or the end of lease. Contenders get it in order.
// A failed call leaves the queue. It spends at most 2 s on that, and a thread of the client then continues.
rootcast_status rootcast_lock(rootcast_session *session, rootcast_bytes name, rootcast_lease *lease,
                              const rootcast_options *options, rootcast_held_lock *lock);
// After an error the release continues in the background.
rootcast_status rootcast_unlock(rootcast_session *session, const rootcast_held_lock *lock, const rootcast_options *options,
                                rootcast_token *token);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
#endif
