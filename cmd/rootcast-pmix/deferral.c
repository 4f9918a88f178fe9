/* The library may call accept() on its only thread, so that must not block. A deferred connection is queued, and later
   replaces a connection that this process makes to its own listener. */
#include "deferral.h"

#include <err.h>
#include <errno.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

#include "channel.h"

struct deferred_client {
    struct deferred_client *next;
    int listener, connection;
    /* placeholder is -1 until the release. */
    int placeholder;
    struct sockaddr_storage placeholder_address;
};

/* mutex guards the variables below. The counts of events cover the time since the last reset. */
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static uint32_t local_rank_count, connect_count, finalize_count, collection_count;
static struct deferred_client *clients;

void set_local_rank_count(uint32_t count) { local_rank_count = count; }

static void increment_count(uint32_t *count) {
    pthread_mutex_lock(&mutex);
    ++*count;
    pthread_mutex_unlock(&mutex);
}

void record_connect(void) { increment_count(&connect_count); }
void record_finalize(void) { increment_count(&finalize_count); }
void record_collection(void) { increment_count(&collection_count); }

/* Returns the deferred connection whose placeholder is the peer of connection, or connection itself. */
static int replace_placeholder(int connection) {
    struct sockaddr_storage peer = {0};
    socklen_t size = sizeof peer;
    if (getpeername(connection, (struct sockaddr *)&peer, &size) != 0)
        return connection;
    for (struct deferred_client **link = &clients; *link != NULL; link = &(*link)->next) {
        struct deferred_client client = **link;
        if (client.placeholder >= 0 && memcmp(&client.placeholder_address, &peer, size) == 0) {
            free(*link);
            *link = client.next;
            close(connection);
            close(client.placeholder);
            return client.connection;
        }
    }
    return connection;
}

int filter_connection(int listener, int connection) {
    pthread_mutex_lock(&mutex);
    connection = replace_placeholder(connection);
    if (connect_count >= local_rank_count && finalize_count > 0 && collection_count == 0) {
        struct deferred_client client = {.next = clients, .listener = listener, .connection = connection, .placeholder = -1};
        clients = memcpy(allocate_bytes(sizeof client), &client, sizeof client);
        send_message((struct message_header){.kind = MESSAGE_DEFER}, NULL);
        connection = -1;
    }
    pthread_mutex_unlock(&mutex);
    return connection;
}

static void connect_placeholder(struct deferred_client *client) {
    struct sockaddr_storage address = {0};
    socklen_t size = sizeof address;
    if (getsockname(client->listener, (struct sockaddr *)&address, &size) == 0)
        client->placeholder = socket(address.ss_family, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
    if (client->placeholder < 0 || (connect(client->placeholder, (struct sockaddr *)&address, size) != 0 && errno != EINPROGRESS) ||
        getsockname(client->placeholder, (struct sockaddr *)&client->placeholder_address, &size) != 0)
        err(EXIT_FAILURE, "release a deferred PMIx client");
}

void release_connections(void) {
    pthread_mutex_lock(&mutex);
    connect_count = finalize_count = collection_count = 0;
    /* The mutex orders this message after every MESSAGE_DEFER of the previous registration. */
    send_message((struct message_header){.kind = MESSAGE_RESET}, NULL);
    for (struct deferred_client *client = clients; client != NULL; client = client->next) {
        if (client->placeholder < 0)
            connect_placeholder(client);
    }
    pthread_mutex_unlock(&mutex);
}
