// Functions for the Python module, which compiles the library's sources. They are neither installed nor exported.
#ifndef ROOTCAST_BINDINGS_H
#define ROOTCAST_BINDINGS_H

#include "rootcast.h"

// Like rootcast_delete. size receives the value's earlier size, or -1 if key was absent.
// A store below feature level 3 refuses it with ROOTCAST_INVALID_ARGUMENT.
rootcast_status delete_and_report_size(rootcast_session *session, rootcast_bytes key, const rootcast_options *options,
                                       int64_t *size);

// The final result of a round. A success has token, and values if it is an allgather's.
struct round_outcome {
  rootcast_status status;
  rootcast_token token;
  rootcast_result values;
};

// One call of a barrier, a fence or an allgather. round.c has the rules.
struct round_call {
  rootcast_session *session;
  struct round *round;
  rootcast_bytes name;
  int rank;
  const struct round_outcome *outcome; // NULL unless the call has read it
};

// Binds call to the session's current round for name and rank. close_round_call must follow a success.
rootcast_status open_round_call(rootcast_session *session, rootcast_bytes name, int rank, bool is_gather,
                                struct round_call *call);
// Like rootcast_fence and rootcast_allgather, but the session keeps the outcome.
rootcast_status run_fence(struct round_call *call, int size, rootcast_txn txn, const rootcast_options *options);
rootcast_status run_allgather(struct round_call *call, int size, rootcast_bytes value, const rootcast_options *options);
// Makes later calls join the next round, if call has read the outcome.
void acknowledge_outcome(const struct round_call *call);
void close_round_call(const struct round_call *call);

// Waits, as long as exit would, until the process's failed lock and unlock calls have deleted their keys. It ends no call.
void await_removals(void);

// Ends all lock calls and deletes their keys, also if their threads never continue. A signal handler must not call it.
void drain_all_contenders(void);

// Unless it is -1, a waiting call of this thread runs should_cancel as soon as this descriptor is readable.
extern _Thread_local int cancellation_descriptor;

#endif
