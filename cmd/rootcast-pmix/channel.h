/* The socket to the launcher. internal/gateway/pmi/pmix_helper.go is its other end, and describes the messages. */
#ifndef ROOTCAST_PMIX_CHANNEL_H
#define ROOTCAST_PMIX_CHANNEL_H

#include <stddef.h>
#include <stdint.h>

#define PROTOCOL_VERSION "2"

enum message_kind {
    MESSAGE_LAYOUT = 1,
    MESSAGE_VARIABLE,
    MESSAGE_READY,
    MESSAGE_CONNECT,
    MESSAGE_FINALIZE,
    MESSAGE_ABORT,
    MESSAGE_FENCE,
    MESSAGE_FETCH,
    MESSAGE_LOG,
    MESSAGE_EXPORT,
    MESSAGE_REPLY,
    MESSAGE_LOST_CLIENT,
    MESSAGE_ACCEPT,
};

struct message_header {
    uint64_t id;
    uint64_t payload_size;
    uint64_t kind;
    uint32_t rank;
    int32_t argument;
};

/* Returns zeroed memory, or exits. */
void *allocate_bytes(size_t size);

/* May be called from any thread. Drops the message if the launcher has closed the socket. */
void send_message(struct message_header header, const void *payload);

/* Returns the payload with a NUL appended, which the caller frees, or NULL if the launcher has closed the socket. */
char *receive_message(struct message_header *header);

#endif
