// Runs one session for the fault runner. internal/harness/faults/driver.go describes the protocol.
#define _GNU_SOURCE
#include <rootcast.h>

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { MAX_ELEMENTS = 64 };

static rootcast_client *client;
static rootcast_session *session;
static rootcast_watch *watch;
static rootcast_follower *follower;
static rootcast_lease *lock_lease; // from the first "lock" after a grant or revocation to the next one
static rootcast_held_lock held_lock;
static char *unread_words;

struct response {
  rootcast_result result;
  int64_t results[MAX_ELEMENTS];
  size_t result_count;
};

static char *take_word(void) { return strsep(&unread_words, " \n"); }

static uint64_t take_number(void) { return strtoull(take_word(), NULL, 10); }

static size_t take_count(void) {
  size_t count = take_number();
  if (count > MAX_ELEMENTS) abort();
  return count;
}

// Decodes the word in place.
static rootcast_bytes take_bytes(void) {
  char *word = take_word();
  size_t size = strlen(word) / 2;
  for (size_t index = 0; index < size; index++)
    word[index] = (char)strtol((char[]){word[2 * index + 1], word[2 * index + 2], 0}, NULL, 16);
  return (rootcast_bytes){word, size};
}

static void print_bytes(rootcast_bytes bytes) {
  printf(" x");
  for (size_t index = 0; index < bytes.size; index++) {
    putchar_unlocked("0123456789abcdef"[(unsigned char)bytes.data[index] >> 4]);
    putchar_unlocked("0123456789abcdef"[bytes.data[index] & 15]);
  }
}

static rootcast_status run_commit(bool is_fence, const rootcast_options *options, struct response *response) {
  rootcast_condition conditions[MAX_ELEMENTS] = {0};
  rootcast_operation operations[MAX_ELEMENTS] = {0};
  size_t condition_count = take_count(), operation_count = take_count();
  for (size_t index = 0; index < condition_count; index++) {
    conditions[index].kind = take_number();
    conditions[index].key = take_bytes();
    conditions[index].value = take_bytes();
    conditions[index].version = take_number();
  }
  for (size_t index = 0; index < operation_count; index++) {
    operations[index].kind = take_number();
    operations[index].key = take_bytes();
    operations[index].value = take_bytes();
    operations[index].delta = (int64_t)take_number();
    operations[index].lease_id = take_number();
  }
  if (is_fence) {
    rootcast_bytes name = take_bytes();
    int rank = take_number(), size = take_number();
    return rootcast_fence(session, name, rank, size, operations, operation_count, options, &response->result.snapshot);
  }
  rootcast_txn txn = {conditions, condition_count, operations, operation_count};
  int64_t results[MAX_ELEMENTS] = {0};
  rootcast_result keys[MAX_ELEMENTS], *created = &response->result;
  rootcast_status status = rootcast_commit_with_keys(session, txn, options, &created->snapshot, results, keys);
  for (size_t index = 0; index < operation_count; index++) {
    rootcast_operation_kind kind = operations[index].kind;
    if (kind == ROOTCAST_ADD || kind == ROOTCAST_PUT_IF_ABSENT || kind == ROOTCAST_PUT_IF_PRESENT || kind >= ROOTCAST_MOVE)
      response->results[response->result_count++] = results[index];
    for (size_t key_index = 0; key_index < keys[index].entry_count; key_index++) {
      created->entries = reallocarray(created->entries, created->entry_count + 1, sizeof *created->entries);
      created->entries[created->entry_count++] = keys[index].entries[key_index];
    }
    keys[index].entry_count = 0;
    rootcast_free_result(&keys[index]);
  }
  return status;
}

static rootcast_status run_read(const char *kind, const rootcast_options *options, rootcast_result *result) {
  rootcast_bytes keys[MAX_ELEMENTS] = {0};
  size_t key_count = take_count();
  for (size_t index = 0; index < key_count; index++) keys[index] = take_bytes();
  return strcmp(kind, "read") == 0 ? rootcast_get_many(session, keys, key_count, options, result)
                                   : rootcast_wait_for_key(session, keys[0], options, result);
}

// The runner decides when a lease is renewed, so each handle is freed at once.
static rootcast_status run_lease_call(const char *kind, const rootcast_options *options, rootcast_token *token) {
  if (strcmp(kind, "renew") != 0) {
    rootcast_free_lease(lock_lease);
    lock_lease = NULL;
  }
  if (strcmp(kind, "revoke") == 0) return rootcast_revoke_lease(session, take_number(), options, token);
  rootcast_lease *lease;
  bool is_grant = strcmp(kind, "grant") == 0;
  rootcast_status status = is_grant ? rootcast_grant_lease(session, take_number(), options, &lease)
                                    : rootcast_resume_lease(session, take_number(), options, &lease);
  if (is_grant) *token = (rootcast_token){rootcast_get_token(session).store, rootcast_get_lease_id(lease)};
  rootcast_free_lease(lease);
  return status;
}

static rootcast_result create_single_entry(void) {
  return (rootcast_result){.entries = calloc(1, sizeof(rootcast_entry)), .entry_count = 1};
}

static rootcast_status run_lock(rootcast_bytes name, uint64_t lease_id, const rootcast_options *options,
                                rootcast_result *result) {
  rootcast_status status = lock_lease ? ROOTCAST_OK : rootcast_resume_lease(session, lease_id, options, &lock_lease);
  if (status == ROOTCAST_OK) status = rootcast_lock(session, name, lock_lease, options, &held_lock);
  *result = create_single_entry();
  result->entries[0].modified_version = held_lock.fencing_token;
  result->snapshot = rootcast_get_token(session);
  return status;
}

static rootcast_status run_allgather(rootcast_bytes name, int rank, const rootcast_options *options, rootcast_result *result) {
  int size = take_number();
  rootcast_status status = rootcast_allgather(session, name, rank, size, take_bytes(), options, result);
  result->snapshot = rootcast_get_token(session);
  return status;
}

// An empty key continues the last follower.
static rootcast_status run_follow(rootcast_bytes key, bool is_sequence, const rootcast_options *options,
                                  rootcast_result *result) {
  if (key.size > 0) {
    rootcast_free_follower(follower);
    size_t offset = take_number();
    if (is_sequence) rootcast_follow_sequence(session, key, take_bytes(), options, &follower);
    if (!is_sequence) rootcast_follow(session, key, offset, options, &follower);
  }
  return rootcast_read_follower(follower, options, result);
}

// A count is reported as the version of a single entry.
static rootcast_status run_listing(rootcast_bytes prefix, unsigned flags, const rootcast_options *options,
                                   rootcast_result *result) {
  flags |= take_number() * ROOTCAST_KEYS_ONLY;
  rootcast_range range = {.start = take_bytes()};
  range.end = take_bytes();
  range.limit = take_number();
  flags |= take_number() * ROOTCAST_REVERSE;
  if (!take_number()) return rootcast_list_range(session, prefix, range, flags, options, result);
  *result = create_single_entry();
  return rootcast_count(session, prefix, range, options, &result->entries[0].modified_version, &result->snapshot);
}

static rootcast_status run_request(struct response *response) {
  const char *kind = take_word();
  rootcast_options options = {.timeout_ms = take_number()};
  options.freshness = take_number();
  options.token.store = take_number();
  options.token.version = take_number();
  options.max_staleness_ms = take_number();
  rootcast_result *result = &response->result;
  if (strstr("commit fence", kind)) return run_commit(strcmp(kind, "fence") == 0, &options, response);
  if (strcmp(kind, "observe") == 0) return rootcast_observe(session, options.token);
  if (strstr("read wait-key", kind)) return run_read(kind, &options, result);
  if (strstr("grant renew revoke", kind)) return run_lease_call(kind, &options, &result->snapshot);
  rootcast_bytes key = take_bytes();
  uint64_t first = take_number();
  if (strcmp(kind, "lock") == 0) return run_lock(key, first, &options, result);
  if (strcmp(kind, "unlock") == 0) return rootcast_unlock(session, &held_lock, &options, &result->snapshot);
  if (strcmp(kind, "allgather") == 0) return run_allgather(key, first, &options, result);
  if (strcmp(kind, "follow") == 0) return run_follow(key, first, &options, result);
  if (strcmp(kind, "list") == 0) return run_listing(key, first * ROOTCAST_ONE_LEVEL, &options, result);
  if (strcmp(kind, "barrier") == 0) return rootcast_barrier(session, key, first, take_number(), &options, &result->snapshot);
  if (!watch) rootcast_open_watch(session, key, first, &options, &watch);
  return rootcast_read_watch(watch, &options, result);
}

static void print_response(rootcast_status status, struct response response) {
  const rootcast_error *error = rootcast_get_error();
  bool has_failed_condition = status == ROOTCAST_CONDITION_FAILED;
  if (status != ROOTCAST_OK)
    response = (struct response){.result.snapshot = has_failed_condition ? error->token : (rootcast_token){0}};
  const rootcast_result *result = &response.result;
  printf("%d", status);
  print_bytes(rootcast_wrap_string(status == ROOTCAST_OK ? "" : error->message));
  printf(" %d", status != ROOTCAST_OK && error->are_writes_applied);
  printf(" %" PRIu64 " %" PRIu64 " %zu %d %zu %zu", result->snapshot.store, result->snapshot.version,
         has_failed_condition ? error->failed_condition : 0, result->is_reset, response.result_count, result->entry_count);
  for (size_t index = 0; index < response.result_count; index++) printf(" %" PRId64, response.results[index]);
  for (size_t index = 0; index < result->entry_count; index++) {
    print_bytes(result->entries[index].key);
    print_bytes(result->entries[index].value);
    printf(" %" PRIu64, result->entries[index].modified_version);
  }
  printf("\n");
  fflush(stdout);
}

int main(void) {
  if (rootcast_dial(NULL, NULL, &client) != ROOTCAST_OK) {
    fprintf(stderr, "%s\n", rootcast_get_error()->message);
    return 1;
  }
  session = rootcast_new_session(client);
  print_response(ROOTCAST_OK, (struct response){0});
  char *line = NULL;
  for (size_t capacity = 0; getline(&line, &capacity, stdin) > 0;) {
    unread_words = line;
    struct response response = {0};
    rootcast_status status = run_request(&response);
    print_response(status, response);
    rootcast_free_result(&response.result);
  }
  free(line);
  rootcast_free_watch(watch);
  rootcast_free_follower(follower);
  rootcast_free_lease(lock_lease);
  rootcast_free_session(session);
  rootcast_free_client(client);
  return 0;
}
