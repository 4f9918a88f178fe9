// Checks the C client's encoding and decoding against frames of the Go codec. A thread acts as the broker: it expects each
// request of wire_vectors.h, in order, and sends the reply. `make check` in clients/c builds and runs it.
#define _GNU_SOURCE
#undef NDEBUG
#include <rootcast.h>

#include <assert.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>

#include "wire_vectors.h"

#define TEXT(text) rootcast_wrap_string(text)
#define EXPECT_STATUS(call, expected) expect_status(#call, call, expected)

static struct timespec start_time;

// The linker's --wrap stops the library's clock and makes its random numbers zero, so that requests are deterministic.
int __real_clock_gettime(clockid_t clock, struct timespec *time);

int __wrap_clock_gettime(clockid_t clock, struct timespec *time) {
  (void)clock;
  *time = start_time;
  return 0;
}

int __wrap_getentropy(void *memory, size_t size) {
  memset(memory, 0, size);
  return 0;
}

static void print_frame(const char *label, const char *data, size_t size) {
  fputs(label, stderr);
  for (size_t index = 0; index < size; index++) fprintf(stderr, " %02x", (unsigned char)data[index]);
  fputc('\n', stderr);
}

static void *serve_vectors(void *listener) {
  int connection = accept(*(int *)listener, NULL, NULL);
  for (size_t index = 0; index < sizeof wire_vectors / sizeof *wire_vectors; index++) {
    rootcast_bytes expected = wire_vectors[index].request, reply = wire_vectors[index].reply;
    char actual[4096]; // the client sends a small frame in one call
    ssize_t size = recv(connection, actual, sizeof actual, 0);
    if (size != (ssize_t)expected.size || memcmp(actual, expected.data, size) != 0) {
      fprintf(stderr, "request %zu (%s) differs from the Go encoding\n", index, wire_vectors[index].name);
      print_frame("actual:  ", actual, size > 0 ? size : 0);
      print_frame("expected:", expected.data, expected.size);
      exit(1);
    }
    if (send(connection, reply.data, reply.size, 0) != (ssize_t)reply.size) abort();
  }
  return NULL;
}

static void expect_status(const char *call, rootcast_status actual, rootcast_status expected) {
  if (actual == expected) return;
  fprintf(stderr, "%s returned %d, expected %d: %s\n", call, actual, expected, rootcast_get_error()->message);
  exit(1);
}

static bool is_text(rootcast_bytes bytes, const char *text) { return bytes.size == strlen(text) && !strcmp(bytes.data, text); }

static void check_page(rootcast_result *result) {
  assert(result->snapshot.version == 300 && result->entry_count == 1 && result->entries[0].modified_version == 290);
  assert(is_text(result->entries[0].key, "p/b") && is_text(result->entries[0].value, "2"));
  rootcast_free_result(result);
}

static void test_reads(rootcast_session *session) {
  rootcast_result result;
  rootcast_bytes keys[] = {TEXT("a"), TEXT("absent")};
  EXPECT_STATUS(rootcast_get_many(session, keys, 2, NULL, &result), ROOTCAST_OK);
  rootcast_token snapshot = result.snapshot;
  assert(snapshot.store == UINT64_C(0xfedcba9876543210) && snapshot.version == 300 && result.entry_count == 2);
  assert(result.entries[0].value.size == 3 && memcmp(result.entries[0].value.data, "x\0y", 3) == 0);
  assert(result.entries[0].modified_version == 200 && result.entries[1].modified_version == 0);
  rootcast_free_result(&result);

  rootcast_options options = {.freshness = ROOTCAST_MAX_STALENESS, .max_staleness_ms = 1500};
  EXPECT_STATUS(rootcast_wait_for_key(session, TEXT("large"), &options, &result), ROOTCAST_OK);
  assert(result.entries[0].value.size == 2049 && strspn(result.entries[0].value.data, "v") == 2049);
  rootcast_free_result(&result);

  rootcast_range range = {TEXT("p/a"), TEXT("p/z"), 1};
  EXPECT_STATUS(rootcast_list_range(session, TEXT("p/"), range, ROOTCAST_REVERSE, NULL, &result), ROOTCAST_OK);
  check_page(&result);

  uint64_t key_count = 0;
  EXPECT_STATUS(rootcast_count(session, TEXT("p/"), (rootcast_range){0}, NULL, &key_count, NULL), ROOTCAST_OK);
  assert(key_count == UINT64_C(1) << 33);

  EXPECT_STATUS(rootcast_list(session, TEXT("q/"), ROOTCAST_ONE_LEVEL, NULL, &result), ROOTCAST_PERMISSION_DENIED);
  assert(strcmp(rootcast_get_error()->message, "permission denied: no grant") == 0);

  rootcast_watch *watch;
  options = (rootcast_options){.freshness = ROOTCAST_EXACT, .token = {snapshot.store, 280}};
  EXPECT_STATUS(rootcast_open_watch(session, TEXT("p/"), true, &options, &watch), ROOTCAST_OK);
  EXPECT_STATUS(rootcast_read_watch(watch, NULL, &result), ROOTCAST_OK);
  check_page(&result);
  rootcast_free_watch(watch);
}

static void test_commits(rootcast_session *session) {
  rootcast_condition conditions[] = {{ROOTCAST_VERSION_EQUALS, .key = TEXT("a"), .version = 200},
                                     {ROOTCAST_VALUE_EQUALS, .key = TEXT("b"), .value = TEXT("old")}};
  rootcast_operation operations[] = {{ROOTCAST_PUT, .key = TEXT("a"), .value = TEXT("new"), .ttl_ms = 90000},
                                     {ROOTCAST_ADD, .key = TEXT("sum"), .delta = -1000},
                                     {ROOTCAST_PUT_IF_ABSENT, .key = TEXT("c"), .value = TEXT("3")},
                                     {ROOTCAST_MOVE, .key = TEXT("from/"), .value = TEXT("to/"), .delta = ROOTCAST_ALL_KEYS}};
  rootcast_txn txn = {conditions, 2, operations, 4};
  rootcast_token token;
  int64_t results[4];
  rootcast_result keys[4];
  EXPECT_STATUS(rootcast_commit_with_keys(session, txn, NULL, &token, results, keys), ROOTCAST_OK);
  assert(token.version == 301 && results[0] == 0 && results[1] == -999 && results[2] == 1 && results[3] == 2);
  assert(keys[3].entry_count == 2 && is_text(keys[3].entries[0].key, "to/first") && is_text(keys[3].entries[1].key, "to/second"));
  for (size_t index = 0; index < 4; index++) rootcast_free_result(&keys[index]);

  EXPECT_STATUS(rootcast_commit(session, txn, NULL, NULL, NULL), ROOTCAST_CONDITION_FAILED);
  assert(rootcast_get_error()->failed_condition == 1 && rootcast_get_error()->token.version == 301);
}

static void test_coordination(rootcast_session *session) {
  EXPECT_STATUS(rootcast_barrier(session, TEXT("barrier"), 130, 500, NULL, NULL), ROOTCAST_BARRIER_ABORTED);
  const rootcast_error *error = rootcast_get_error();
  assert(error->missing_count == 3 && error->listed_count == 2 && error->missing_ranks[0] == 7 && error->missing_ranks[1] == 400);

  rootcast_token token;
  rootcast_operation deletion = {ROOTCAST_DELETE, .key = TEXT("a")};
  EXPECT_STATUS(rootcast_fence(session, TEXT("fence"), 1, 2, &deletion, 1, NULL, &token), ROOTCAST_OK);
  assert(token.version == 304);

  rootcast_lease *lease;
  EXPECT_STATUS(rootcast_resume_lease(session, 275, NULL, &lease), ROOTCAST_OK);
  EXPECT_STATUS(rootcast_check_lease(lease), ROOTCAST_OK);
  rootcast_free_lease(lease);
}

int main(void) {
  alarm(60); // no call times out while its clock is stopped
  __real_clock_gettime(CLOCK_MONOTONIC, &start_time);
  struct sockaddr_un address = {AF_UNIX, "wire_test.sock"};
  unlink(address.sun_path);
  int listener = socket(AF_UNIX, SOCK_STREAM, 0);
  pthread_t broker;
  if (bind(listener, (struct sockaddr *)&address, sizeof address) != 0 || listen(listener, 1) != 0 ||
      pthread_create(&broker, NULL, serve_vectors, &listener) != 0) {
    perror("start the broker thread");
    return 1;
  }
  rootcast_client *client;
  EXPECT_STATUS(rootcast_dial(address.sun_path, NULL, &client), ROOTCAST_OK);
  rootcast_session *session = rootcast_new_session(client);
  test_reads(session);
  test_commits(session);
  test_coordination(session);
  rootcast_free_session(session);
  rootcast_free_client(client);
  pthread_join(broker, NULL); // it fails if a vector is unused
  return unlink(address.sun_path);
}
