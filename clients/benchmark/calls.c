// calls-go/main.go with the C client.
#define _GNU_SOURCE
#include <rootcast.h>

#include <err.h>
#include <stdio.h>
#include <time.h>

enum call_kind {
  GET,
  ADD,
  BARRIER,
  SMALL_FENCE,
  LARGE_FENCE,
  SMALL_ALLGATHER,
  LARGE_ALLGATHER,
  SMALL_MOVE,
  LARGE_MOVE,
  LOCK,
  SMALL_LIST,
  LARGE_LIST,
  SMALL_COUNT,
  LARGE_COUNT,
  CHUNKED_LIST,
  LARGE_GET
};
enum { ADDITION_COUNT = 1000, LARGE_KEY_COUNT = 10000 };

static rootcast_session *session;
static rootcast_lease *lease;
static rootcast_bytes key, small_prefix, large_prefix;
static rootcast_operation additions[ADDITION_COUNT];
static char value[1 << 20];

static void require_success(rootcast_status status) {
  if (status != ROOTCAST_OK) errx(1, "%s", rootcast_get_error()->message);
}

static double read_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

static rootcast_status move_keys(rootcast_bytes source, rootcast_bytes destination) {
  rootcast_operation move = {.kind = ROOTCAST_MOVE, .key = source, .value = destination, .delta = ROOTCAST_ALL_KEYS};
  rootcast_result keys;
  rootcast_status status =
      rootcast_commit_with_keys(session, (rootcast_txn){.operations = &move, .operation_count = 1}, NULL, NULL, NULL, &keys);
  rootcast_free_result(&keys);
  return status;
}

static rootcast_status move_twice(rootcast_bytes prefix) {
  rootcast_bytes spare_prefix = rootcast_wrap_string("benchmark/spare/");
  require_success(move_keys(prefix, spare_prefix));
  return move_keys(spare_prefix, prefix);
}

static rootcast_status lock_and_unlock(void) {
  rootcast_held_lock lock;
  require_success(rootcast_lock(session, key, lease, NULL, &lock));
  return rootcast_unlock(session, &lock, NULL, NULL);
}

static rootcast_status make_call(enum call_kind kind, rootcast_result *result) {
  uint64_t key_count;
  switch (kind) {
  case GET: return rootcast_get(session, key, NULL, result);
  case ADD: return rootcast_add(session, key, 1, NULL, NULL);
  case BARRIER: return rootcast_barrier(session, key, 0, 1, NULL, NULL);
  case SMALL_FENCE: return rootcast_fence(session, key, 0, 1, additions, 1, NULL, NULL);
  case LARGE_FENCE: return rootcast_fence(session, key, 0, 1, additions, ADDITION_COUNT, NULL, NULL);
  case SMALL_ALLGATHER: return rootcast_allgather(session, key, 0, 1, (rootcast_bytes){value, 64}, NULL, result);
  case LARGE_ALLGATHER: return rootcast_allgather(session, key, 0, 1, (rootcast_bytes){value, sizeof value}, NULL, result);
  case SMALL_MOVE: return move_twice(small_prefix);
  case LARGE_MOVE: return move_twice(large_prefix);
  case LOCK: return lock_and_unlock();
  case SMALL_LIST:
    return rootcast_list_range(session, large_prefix, (rootcast_range){.limit = 20}, ROOTCAST_REVERSE, NULL, result);
  case LARGE_LIST: return rootcast_list_range(session, large_prefix, (rootcast_range){.limit = LARGE_KEY_COUNT}, 0, NULL, result);
  case SMALL_COUNT: return rootcast_count(session, small_prefix, (rootcast_range){0}, NULL, &key_count, NULL);
  case LARGE_COUNT: return rootcast_count(session, large_prefix, (rootcast_range){0}, NULL, &key_count, NULL);
  case CHUNKED_LIST: return rootcast_list(session, rootcast_wrap_string("benchmark/chunked/"), 0, NULL, result);
  default: return rootcast_get(session, rootcast_wrap_string("benchmark/value"), NULL, result);
  }
}

int main(void) {
  rootcast_client *client;
  require_success(rootcast_dial(NULL, NULL, &client));
  session = rootcast_new_session(client);
  require_success(rootcast_grant_lease(session, 60000, NULL, &lease));
  key = rootcast_wrap_string("benchmark/calls/key");
  small_prefix = rootcast_wrap_string("benchmark/small/");
  large_prefix = rootcast_wrap_string("benchmark/large/");
  for (int index = 0; index < ADDITION_COUNT; index++)
    additions[index] = (rootcast_operation){.kind = ROOTCAST_ADD, .key = key, .delta = 1};
  for (enum call_kind kind = GET; kind <= LARGE_GET; kind++) {
    double start_time = read_seconds(), call_count = 0;
    for (; read_seconds() - start_time < 1; call_count++) {
      rootcast_result result = {0};
      require_success(make_call(kind, &result));
      rootcast_free_result(&result);
    }
    printf("%f\n", (read_seconds() - start_time) * 1e6 / call_count);
  }
  return 0;
}
