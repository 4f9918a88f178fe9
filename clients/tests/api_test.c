// Tests what only a C caller can reach, and threads and fork under the sanitizers. Usage: api_test KEY
#define _GNU_SOURCE
#include <rootcast.h>

#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { THREAD_COUNT = 8, ADD_COUNT = 20, ROUND_COUNT = 30, LARGE_VALUE_BYTES = 2 << 20 };

static rootcast_session *session;
static rootcast_bytes key;

static void check_result(bool is_true, const char *expression, int line) {
  if (is_true) return;
  fprintf(stderr, "line %d: %s is false; last error: %s\n", line, expression, rootcast_get_error()->message);
  _exit(1);
}

#define EXPECT(expression) check_result(expression, #expression, __LINE__)
#define EXPECT_OK(call) EXPECT((call) == ROOTCAST_OK)
#define EXPECT_INVALID(call, text) EXPECT((call) == ROOTCAST_INVALID_ARGUMENT && strstr(rootcast_get_error()->message, text))

static void test_bad_input(void) {
  rootcast_result result;
  rootcast_token token;
  EXPECT_OK(rootcast_put(session, key, (rootcast_bytes){0}, NULL, &token));
  EXPECT_INVALID(rootcast_dial(NULL, NULL, NULL), "client is NULL");
  EXPECT_INVALID(rootcast_put(rootcast_new_session(NULL), key, key, NULL, NULL), "session is NULL");
  EXPECT_INVALID(rootcast_put(session, key, rootcast_wrap_string(NULL), NULL, NULL), "value is NULL");
  EXPECT_INVALID(rootcast_delete_prefix(session, rootcast_wrap_string(NULL), NULL, NULL), "key is NULL");
  EXPECT_INVALID(rootcast_delete(session, key, &(rootcast_options){.timeout_ms = -1}, NULL), "negative");
  EXPECT_INVALID(rootcast_commit(session, (rootcast_txn){.operation_count = 1}, NULL, NULL, NULL), "operations is NULL");
  rootcast_operation operation = {.key = key};
  rootcast_txn txn = {.operations = &operation, .operation_count = 1};
  EXPECT_INVALID(rootcast_commit(session, txn, NULL, NULL, NULL), "unknown operation kind 0");
  operation = (rootcast_operation){.kind = ROOTCAST_PUT, .key = key, .lease_id = rootcast_get_lease_id(NULL)};
  EXPECT(rootcast_commit(session, txn, NULL, NULL, NULL) == ROOTCAST_LEASE_EXPIRED);
  EXPECT(rootcast_put(session, key, (rootcast_bytes){"", SIZE_MAX}, NULL, NULL) == ROOTCAST_TOO_LARGE);
  EXPECT_INVALID(rootcast_get(session, key, NULL, NULL), "result is NULL");
  EXPECT_INVALID(rootcast_get(session, key, &(rootcast_options){.freshness = 9}, &result), "unknown freshness 9");
  EXPECT_INVALID(rootcast_get(session, key, &(rootcast_options){.freshness = ROOTCAST_AT_LEAST}, &result), "names no store");
  EXPECT_INVALID(rootcast_get(session, key, &(rootcast_options){.token = token}, &result), "token is set");
  EXPECT_INVALID(rootcast_get_many(session, NULL, 1, NULL, &result), "keys is NULL");
  EXPECT_INVALID(rootcast_list(session, key, 8, NULL, &result), "flags 0x8");
  EXPECT_INVALID(rootcast_read_watch(NULL, NULL, &result), "watch is NULL");
  EXPECT_INVALID(rootcast_check_lease(NULL), "lease is NULL");
  EXPECT_OK(rootcast_get(session, key, NULL, &result));
  EXPECT(result.entries[0].modified_version == token.version && strcmp(result.entries[0].value.data, "") == 0);
  rootcast_free_result(&result);
  EXPECT_OK(rootcast_delete(session, key, NULL, NULL));
  EXPECT(rootcast_get(session, key, NULL, &result) == ROOTCAST_NOT_FOUND && result.entries == NULL);
}

static void test_moves_and_locks(void) {
  char source[256], destination[256];
  snprintf(source, sizeof source, "%s/source/", key.data);
  snprintf(destination, sizeof destination, "%s/destination/", key.data);
  rootcast_operation operations[] = {{.kind = ROOTCAST_PUT_SEQUENTIAL, .key = rootcast_wrap_string(source)},
                                     {.kind = ROOTCAST_COPY,
                                      .key = rootcast_wrap_string(source),
                                      .value = rootcast_wrap_string(destination),
                                      .delta = ROOTCAST_ALL_KEYS}};
  rootcast_txn txn = {.operations = operations, .operation_count = 2};
  int64_t results[2];
  rootcast_result keys[2];
  EXPECT_INVALID(rootcast_commit_with_keys(session, txn, NULL, NULL, results, NULL), "keys is NULL");
  EXPECT_OK(rootcast_commit_with_keys(session, txn, NULL, NULL, results, keys));
  EXPECT(results[1] == 1 && keys[0].entry_count == 1 && keys[1].entry_count == 1);
  EXPECT(strcmp(keys[0].entries[0].key.data + strlen(source), keys[1].entries[0].key.data + strlen(destination)) == 0);
  rootcast_free_result(&keys[0]);
  rootcast_free_result(&keys[1]);
  EXPECT(rootcast_commit_with_keys(session, txn, NULL, NULL, NULL, keys) == ROOTCAST_KEY_EXISTS && keys[0].entries == NULL);
  operations[1].kind = ROOTCAST_MOVE_OVERWRITING;
  EXPECT_OK(rootcast_commit_with_results(session, txn, NULL, NULL, results));
  EXPECT(results[1] == 2);

  rootcast_lease *lease;
  rootcast_held_lock first = {0}, second = {0};
  EXPECT_OK(rootcast_grant_lease(session, 60000, NULL, &lease));
  EXPECT_INVALID(rootcast_lock(session, key, NULL, NULL, &first), "lease is NULL");
  EXPECT_OK(rootcast_lock(session, key, lease, NULL, &first));
  EXPECT(rootcast_is_retryable(rootcast_lock(session, key, lease, &(rootcast_options){.timeout_ms = 100}, &second)));
  EXPECT_OK(rootcast_unlock(session, &first, NULL, NULL));
  EXPECT_OK(rootcast_lock(session, key, lease, NULL, &second));
  EXPECT(second.fencing_token > first.fencing_token);
  EXPECT_OK(rootcast_revoke_lease(session, rootcast_get_lease_id(lease), NULL, NULL));
  rootcast_free_lease(lease);
}

static void test_tokens(void) {
  char text[ROOTCAST_TOKEN_BYTES];
  rootcast_token token = {UINT64_MAX, UINT64_MAX};
  EXPECT_OK(rootcast_parse_token(rootcast_format_token(token, text), &token));
  EXPECT(token.store == UINT64_MAX && token.version == UINT64_MAX);
  EXPECT_INVALID(rootcast_parse_token("9f3a6c1e02b4d7a8.-1", &token), "malformed token");
}

static void test_followers(void) {
  static char value[100000];
  char name[1100];
  rootcast_bytes prefix = {name, snprintf(name, sizeof name, "%s/followed/", key.data)};
  rootcast_follower *follower;
  rootcast_result result;
  EXPECT_INVALID(rootcast_read_follower(NULL, NULL, &result), "follower is NULL");
  EXPECT_OK(rootcast_put(session, prefix, (rootcast_bytes){0}, NULL, NULL));
  EXPECT_OK(rootcast_follow(session, prefix, 0, NULL, &follower));
  EXPECT(rootcast_read_follower(follower, &(rootcast_options){.timeout_ms = 50}, &result) != ROOTCAST_OK);
  for (size_t size = 10; size <= sizeof value; size *= 10) {
    EXPECT_OK(rootcast_put(session, prefix, (rootcast_bytes){value, size}, NULL, NULL));
    EXPECT_OK(rootcast_read_follower(follower, NULL, &result));
    EXPECT(result.entry_count == 1 && result.entries[0].value.size == (size == 10 ? size : size - size / 10));
    rootcast_free_result(&result);
  }
  value[0] = 1;
  EXPECT_OK(rootcast_put(session, prefix, (rootcast_bytes){value, sizeof value}, NULL, NULL));
  EXPECT(rootcast_read_follower(follower, NULL, &result) == ROOTCAST_VALUE_REPLACED);
  rootcast_free_follower(follower);

  EXPECT_OK(rootcast_follow_sequence(session, prefix, prefix, NULL, &follower));
  rootcast_operation put = {.kind = ROOTCAST_PUT_SEQUENTIAL, .key = prefix, .value = {value, sizeof value}};
  for (int index = 0; index < 2; index++) {
    EXPECT_OK(rootcast_commit(session, (rootcast_txn){.operations = &put, .operation_count = 1}, NULL, NULL, NULL));
    EXPECT_OK(rootcast_read_follower(follower, NULL, &result));
    EXPECT(result.entry_count == 1 && memcmp(result.entries[0].value.data, value, sizeof value) == 0);
    rootcast_free_result(&result);
  }
  rootcast_free_follower(follower);
}

static bool cancel_call(void *call_count) { return ++*(int *)call_count > 0; }

static void test_cancellation(void) {
  int call_count = 0;
  rootcast_options options = {.timeout_ms = ROOTCAST_NO_TIMEOUT, .should_cancel = cancel_call, .context = &call_count};
  rootcast_result result;
  EXPECT(rootcast_wait_for_key(session, key, &options, &result) == ROOTCAST_CANCELED && call_count == 1);
}

static bool cancel_at_step(void *remaining_count) { return --*(int *)remaining_count < 0; }

// Joins a round of 2 ranks. Even rounds are barriers, and odd ones allgathers.
static rootcast_status join_round(int round, int rank, const rootcast_options *options, uint64_t *version) {
  char name[1100];
  snprintf(name, sizeof name, "%s.rounds", key.data);
  rootcast_result result = {0};
  rootcast_bytes value = {(const char *)&round, sizeof round};
  rootcast_status status = round % 2 == 0
                               ? rootcast_barrier(session, rootcast_wrap_string(name), rank, 2, options, &result.snapshot)
                               : rootcast_allgather(session, rootcast_wrap_string(name), rank, 2, value, options, &result);
  for (size_t index = 0; index < result.entry_count; index++)
    EXPECT(memcmp(result.entries[index].value.data, &round, sizeof round) == 0);
  *version = result.snapshot.version;
  rootcast_free_result(&result);
  return status;
}

static uint64_t release_versions[2][ROUND_COUNT];
static atomic_bool has_canceled_rank_ended;

static void *run_canceled_rank(void *unused) {
  for (int round = 0; round < ROUND_COUNT; round++) {
    int remaining_count;
    rootcast_options options = {.should_cancel = cancel_at_step, .context = &remaining_count};
    rootcast_status status = ROOTCAST_CANCELED;
    for (int step = round / 2; status == ROOTCAST_CANCELED; step = 2 * step + 1) {
      remaining_count = step;
      status = join_round(round, 0, &options, &release_versions[0][round]);
    }
    EXPECT_OK(status);
  }
  has_canceled_rank_ended = true;
  return unused;
}

static void *run_other_rank(void *unused) {
  for (int round = 0; round < ROUND_COUNT; round++) EXPECT_OK(join_round(round, 1, NULL, &release_versions[1][round]));
  return unused;
}

static void ignore_signal(int number) { (void)number; }

// Each signal that interrupts a wait runs should_cancel, which ends the call at a later step in each round.
static void test_canceled_rounds(void) {
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore_signal}, NULL);
  pthread_t canceled_rank, other_rank;
  EXPECT(pthread_create(&canceled_rank, NULL, run_canceled_rank, NULL) == 0);
  EXPECT(pthread_create(&other_rank, NULL, run_other_rank, NULL) == 0);
  for (; !has_canceled_rank_ended; usleep(100)) pthread_kill(canceled_rank, SIGUSR1);
  pthread_join(canceled_rank, NULL);
  pthread_join(other_rank, NULL);
  EXPECT(memcmp(release_versions[0], release_versions[1], sizeof release_versions[0]) == 0);
}

static atomic_int suspended_seconds;

// Replaces libc's function, so that the library sees the clocks of a machine that was suspended.
int clock_gettime(clockid_t clock, struct timespec *time) {
  int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_BOOTTIME) time->tv_sec += suspended_seconds;
  return result;
}

static bool close_lease(void *lease) {
  rootcast_close_lease(lease);
  return false;
}

static void test_lease_end(void) {
  rootcast_lease *lease, *closed_lease;
  rootcast_held_lock lock, other_lock;
  EXPECT_OK(rootcast_grant_lease(session, 600000, NULL, &lease));
  EXPECT_OK(rootcast_grant_lease(session, 600000, NULL, &closed_lease));
  EXPECT_OK(rootcast_lock(session, key, lease, NULL, &lock));
  rootcast_options options = {.should_cancel = close_lease, .context = closed_lease};
  EXPECT(rootcast_lock(session, key, closed_lease, &options, &other_lock) == ROOTCAST_CLOSED);
  EXPECT_OK(rootcast_unlock(session, &lock, NULL, NULL));
  EXPECT_OK(rootcast_check_lease(lease));
  suspended_seconds = 600;
  EXPECT(rootcast_check_lease(lease) == ROOTCAST_LEASE_UNCONFIRMED);
  rootcast_free_lease(closed_lease);
  rootcast_free_lease(lease);
}

static void *run_rank(void *rank) {
  rootcast_lease *lease;
  EXPECT_OK(rootcast_grant_lease(session, 3000, NULL, &lease));
  for (int index = 0; index < ADD_COUNT; index++) {
    EXPECT_OK(rootcast_add(session, key, 1, NULL, NULL));
    EXPECT_OK(rootcast_barrier(session, key, (int)(intptr_t)rank, THREAD_COUNT, NULL, NULL));
    EXPECT_OK(rootcast_check_lease(lease));
    usleep(60000); // the loop outlasts the lease's first renewal
  }
  rootcast_free_lease(lease);
  return NULL;
}

static void test_threads(void) {
  pthread_t threads[THREAD_COUNT];
  for (intptr_t rank = 0; rank < THREAD_COUNT; rank++) EXPECT(pthread_create(&threads[rank], NULL, run_rank, (void *)rank) == 0);
  rootcast_watch *watch;
  EXPECT_OK(rootcast_open_watch(session, key, false, NULL, &watch));
  for (int sum = 0; sum != THREAD_COUNT * ADD_COUNT;) {
    rootcast_result batch;
    EXPECT_OK(rootcast_read_watch(watch, NULL, &batch));
    int previous_sum = sum;
    if (batch.entry_count > 0) sum = atoi(batch.entries[0].value.data);
    EXPECT(batch.is_reset || sum > previous_sum);
    rootcast_free_result(&batch);
  }
  rootcast_free_watch(watch);
  for (int rank = 0; rank < THREAD_COUNT; rank++) pthread_join(threads[rank], NULL);
}

static int count_sockets(void) {
  int count = 0;
  struct stat file;
  for (int descriptor = 0; descriptor < 1024; descriptor++) count += fstat(descriptor, &file) == 0 && S_ISSOCK(file.st_mode);
  return count;
}

static void test_fork(int inherited_socket_count) {
  pid_t child = fork();
  EXPECT((count_sockets() == inherited_socket_count) == (child == 0));
  for (int index = 0; index < ADD_COUNT; index++) EXPECT_OK(rootcast_add(session, key, 1, NULL, NULL));
  if (child == 0) _exit(0);
  int exit_status;
  EXPECT(waitpid(child, &exit_status, 0) == child && exit_status == 0);
  int64_t sum;
  EXPECT(rootcast_add(session, key, 0, NULL, &sum) == ROOTCAST_OK && sum == (THREAD_COUNT + 2) * ADD_COUNT);
}

static void *call_until_closed(void *rank) {
  rootcast_lease *lease;
  rootcast_result result;
  EXPECT_OK(rootcast_grant_lease(session, 60000, NULL, &lease));
  rootcast_status status = rootcast_barrier(session, key, (int)(intptr_t)rank, THREAD_COUNT + 1, NULL, NULL);
  while (status == ROOTCAST_OK) {
    status = rootcast_list(session, key, 0, NULL, &result);
    EXPECT(status != ROOTCAST_OK || result.entries[0].value.size == LARGE_VALUE_BYTES);
    rootcast_free_result(&result);
  }
  EXPECT(status == ROOTCAST_CLOSED && rootcast_check_lease(lease) == ROOTCAST_CLOSED);
  rootcast_free_lease(lease);
  return NULL;
}

// Closes the client while threads hold parts of a value of several pages.
static void test_close(rootcast_client *client) {
  static char value[LARGE_VALUE_BYTES];
  EXPECT_OK(rootcast_put(session, key, (rootcast_bytes){value, sizeof value}, NULL, NULL));
  pthread_t threads[THREAD_COUNT];
  for (intptr_t rank = 0; rank < THREAD_COUNT; rank++)
    EXPECT(pthread_create(&threads[rank], NULL, call_until_closed, (void *)rank) == 0);
  EXPECT_OK(rootcast_barrier(session, key, THREAD_COUNT, THREAD_COUNT + 1, NULL, NULL));
  usleep(100000);
  rootcast_close_client(client);
  for (int rank = 0; rank < THREAD_COUNT; rank++) pthread_join(threads[rank], NULL);
}

int main(int argc, char **argv) {
  EXPECT(argc == 2);
  key = rootcast_wrap_string(argv[1]);
  int inherited_socket_count = count_sockets();
  rootcast_client *client;
  EXPECT_OK(rootcast_dial(NULL, NULL, &client));
  session = rootcast_new_session(client);
  test_bad_input();
  test_tokens();
  test_moves_and_locks();
  test_followers();
  test_cancellation();
  test_canceled_rounds();
  test_lease_end();
  test_threads();
  test_fork(inherited_socket_count);
  test_close(client);
  rootcast_free_session(session);
  rootcast_free_client(client);
  EXPECT(count_sockets() == inherited_socket_count);
  return 0;
}
