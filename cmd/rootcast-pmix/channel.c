#include "channel.h"

#include <err.h>
#include <errno.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdlib.h>
#include <sys/socket.h>

enum { LAUNCHER_SOCKET = 3 };
enum direction { SEND, RECEIVE };

void *allocate_bytes(size_t size) {
    void *memory = calloc(1, size);
    if (memory == NULL)
        err(EXIT_FAILURE, "allocate %zu bytes", size);
    return memory;
}

static bool transfer_bytes(enum direction direction, void *buffer, size_t size) {
    for (size_t offset = 0; offset < size;) {
        char *start = (char *)buffer + offset;
        ssize_t count = direction == SEND ? send(LAUNCHER_SOCKET, start, size - offset, MSG_NOSIGNAL)
                                          : recv(LAUNCHER_SOCKET, start, size - offset, 0);
        if (count > 0)
            offset += count;
        else if (count == 0 || errno != EINTR)
            return false;
    }
    return true;
}

void send_message(struct message_header header, const void *payload) {
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    pthread_mutex_lock(&mutex);
    if (transfer_bytes(SEND, &header, sizeof header))
        transfer_bytes(SEND, (void *)payload, header.payload_size);
    pthread_mutex_unlock(&mutex);
}

char *receive_message(struct message_header *header) {
    if (!transfer_bytes(RECEIVE, header, sizeof *header))
        return NULL;
    char *payload = allocate_bytes(header->payload_size + 1);
    if (transfer_bytes(RECEIVE, payload, header->payload_size))
        return payload;
    free(payload);
    return NULL;
}
