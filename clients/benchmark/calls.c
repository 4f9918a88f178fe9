// calls-go/main.go with the C client.
#define _GNU_SOURCE
#include <rootcast.h>

#include <err.h>
#include <stdio.h>
#include <time.h>

enum call_kind { GET, ADD, BARRIER, FENCE };

static double read_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

static rootcast_status make_call(rootcast_session *session, enum call_kind kind) {
  rootcast_bytes key = rootcast_wrap_string("benchmark/calls/key");
  if (kind == ADD) return rootcast_add(session, key, 1, NULL, NULL);
  if (kind == BARRIER) return rootcast_barrier(session, key, 0, 1, NULL, NULL);
  rootcast_operation increment = {.kind = ROOTCAST_ADD, .key = key, .delta = 1};
  if (kind == FENCE) return rootcast_fence(session, key, 0, 1, &increment, 1, NULL, NULL);
  rootcast_result result;
  rootcast_status status = rootcast_get(session, key, NULL, &result);
  rootcast_free_result(&result);
  return status;
}

int main(void) {
  rootcast_client *client;
  if (rootcast_dial(NULL, NULL, &client) != ROOTCAST_OK) errx(1, "%s", rootcast_get_error()->message);
  rootcast_session *session = rootcast_new_session(client);
  for (enum call_kind kind = GET; kind <= FENCE; kind++) {
    double start_time = read_seconds(), call_count = 0;
    for (; read_seconds() - start_time < 1; call_count++) {
      if (make_call(session, kind) != ROOTCAST_OK) errx(1, "%s", rootcast_get_error()->message);
    }
    printf("%f\n", (read_seconds() - start_time) * 1e6 / call_count);
  }
  return 0;
}
