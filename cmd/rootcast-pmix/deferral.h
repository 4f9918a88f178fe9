/* Defers the connections of a rank's next program until the reset. See internal/gateway/pmi/pmix_reset.go. */
#ifndef ROOTCAST_PMIX_DEFERRAL_H
#define ROOTCAST_PMIX_DEFERRAL_H

#include <stdint.h>

/* Must precede the first connection. The other functions may be called from any thread. */
void set_local_rank_count(uint32_t count);

void record_connect(void);
void record_finalize(void);
/* Records a fence of the whole job that collects data. Programs with such a fence need no reset. */
void record_collection(void);

/* Takes a connection from listener, and returns the one to serve in its place, or -1. */
int filter_connection(int listener, int connection);

/* Must follow each reset, which it reports to the launcher. */
void release_connections(void);

#endif
