// Functions for the Python module, which compiles the library's sources. They are neither installed nor exported.
#ifndef ROOTCAST_BINDINGS_H
#define ROOTCAST_BINDINGS_H

#include "rootcast.h"

// Like rootcast_delete. size receives the value's earlier size, or -1 if key was absent.
// A store below feature level 3 refuses it with ROOTCAST_INVALID_ARGUMENT.
rootcast_status delete_and_report_size(rootcast_session *session, rootcast_bytes key, const rootcast_options *options,
                                       int64_t *size);

// Unless it is -1, a waiting call of this thread runs should_cancel as soon as this descriptor is readable.
extern _Thread_local int cancellation_descriptor;

#endif
