#include "requests.h"

#include <err.h>
#include <pmix.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "channel.h"

#define UNUSED __attribute__((unused))

/* A request has at most one of the two callbacks. Its address is its ID, and the launcher replies at most once. */
struct request {
    pmix_op_cbfunc_t status_callback;
    pmix_modex_cbfunc_t data_callback;
    void *context;
};

static pmix_status_t send_request(struct message_header header, const void *payload, struct request request) {
    header.id = (uintptr_t)memcpy(allocate_bytes(sizeof request), &request, sizeof request);
    send_message(header, payload);
    return PMIX_SUCCESS;
}

/* Takes ownership of payload. */
static void complete_request(struct message_header reply, char *payload) {
    struct request *request = (struct request *)(uintptr_t)reply.id; /* NOLINT(performance-no-int-to-ptr) */
    pmix_status_t status = reply.argument == 0 ? PMIX_SUCCESS : PMIX_ERR_NOT_FOUND;
    if (request->data_callback != NULL) {
        request->data_callback(status, reply.payload_size > 0 ? payload : NULL, reply.payload_size, request->context, free, payload);
    } else {
        if (request->status_callback != NULL)
            request->status_callback(status, request->context);
        free(payload);
    }
    free(request);
}

/* The state of the one connection that waits for the launcher's reply. */
static struct {
    pthread_mutex_t mutex;
    pthread_cond_t changed;
    bool is_waiting, has_launcher_ended;
} admission = {PTHREAD_MUTEX_INITIALIZER, PTHREAD_COND_INITIALIZER, false, false};

static void set_admission_flag(bool *flag, bool value) {
    pthread_mutex_lock(&admission.mutex);
    *flag = value;
    pthread_cond_signal(&admission.changed);
    pthread_mutex_unlock(&admission.mutex);
}

static void admit_client(UNUSED pmix_status_t status, UNUSED void *context) { set_admission_flag(&admission.is_waiting, false); }

/* The library waits for no callback here. Blocking its thread lets the launcher end a refused program before that gets any answer. */
static pmix_status_t forward_connect(const pmix_proc_t *process, UNUSED void *object, UNUSED pmix_info_t info[],
                                     UNUSED size_t info_count, UNUSED pmix_op_cbfunc_t callback, UNUSED void *context) {
    set_admission_flag(&admission.is_waiting, true);
    send_request((struct message_header){.kind = MESSAGE_CONNECT, .rank = process->rank}, NULL, (struct request){.status_callback = admit_client});
    pthread_mutex_lock(&admission.mutex);
    while (admission.is_waiting && !admission.has_launcher_ended)
        pthread_cond_wait(&admission.changed, &admission.mutex);
    pthread_mutex_unlock(&admission.mutex);
    return PMIX_OPERATION_SUCCEEDED;
}

static pmix_status_t forward_finalize(const pmix_proc_t *process, UNUSED void *object, pmix_op_cbfunc_t callback, void *context) {
    struct message_header header = {.kind = MESSAGE_FINALIZE, .rank = process->rank};
    return send_request(header, NULL, (struct request){.status_callback = callback, .context = context});
}

static pmix_status_t forward_abort(const pmix_proc_t *process, UNUSED void *object, int exit_code, UNUSED const char message[],
                                   UNUSED pmix_proc_t targets[], UNUSED size_t target_count, pmix_op_cbfunc_t callback, void *context) {
    struct message_header header = {.kind = MESSAGE_ABORT, .rank = process->rank, .argument = exit_code};
    return send_request(header, NULL, (struct request){.status_callback = callback, .context = context});
}

static pmix_status_t forward_fence(const pmix_proc_t processes[], size_t process_count, const pmix_info_t info[], size_t info_count,
                                   char *data, size_t data_size, pmix_modex_cbfunc_t callback, void *context) {
    size_t collected_size = 0;
    for (size_t index = 0; index < info_count; index++) {
        if (PMIX_CHECK_KEY(&info[index], PMIX_COLLECT_DATA))
            collected_size = PMIX_INFO_TRUE(&info[index]) ? data_size : 0;
        else if (PMIX_INFO_IS_REQUIRED(&info[index]))
            return PMIX_ERR_NOT_SUPPORTED;
    }
    uint32_t *payload = allocate_bytes(process_count * sizeof *payload + collected_size);
    size_t rank_count = process_count;
    for (size_t index = 0; index < process_count; index++) {
        payload[index] = processes[index].rank;
        if (processes[index].rank == PMIX_RANK_WILDCARD)
            rank_count = 0;
    }
    if (collected_size > 0)
        memcpy(payload + rank_count, data, collected_size);
    struct message_header header = {
        .kind = MESSAGE_FENCE, .argument = (int32_t)rank_count, .payload_size = rank_count * sizeof *payload + collected_size};
    pmix_status_t status = send_request(header, payload, (struct request){.data_callback = callback, .context = context});
    free(payload);
    return status;
}

static pmix_status_t forward_fetch(const pmix_proc_t *process, UNUSED const pmix_info_t info[], UNUSED size_t info_count,
                                   pmix_modex_cbfunc_t callback, void *context) {
    struct message_header header = {.kind = MESSAGE_FETCH, .rank = process->rank, .payload_size = strlen(process->nspace)};
    return send_request(header, process->nspace, (struct request){.data_callback = callback, .context = context});
}

/* Open MPI 5 sends each error message as one entry. The library deadlocks if callback is called before this function returns. */
static void forward_log(UNUSED const pmix_proc_t *process, const pmix_info_t entries[], size_t entry_count,
                        UNUSED const pmix_info_t directives[], UNUSED size_t directive_count, pmix_op_cbfunc_t callback, void *context) {
    const char *text = entry_count > 0 && entries[0].value.type == PMIX_STRING ? entries[0].value.data.string : NULL;
    struct message_header header = {.kind = MESSAGE_LOG, .payload_size = text != NULL ? strlen(text) : 0};
    send_request(header, text, (struct request){.status_callback = callback, .context = context});
}

pmix_server_module_t *get_server_module(void) {
    /* A newer library of the same soname copies a longer module, and must find NULL in the additional callbacks. */
    static union {
        pmix_server_module_t module;
        char padding[2 * sizeof(pmix_server_module_t)];
    } storage;
    storage.module.client_connected2 = forward_connect;
    storage.module.client_finalized = forward_finalize;
    storage.module.abort = forward_abort;
    storage.module.fence_nb = forward_fence;
    storage.module.direct_modex = forward_fetch;
    storage.module.log = forward_log;
    return &storage.module;
}

static void forward_lost_client(UNUSED size_t handler_id, UNUSED pmix_status_t status, UNUSED const pmix_proc_t *source,
                                UNUSED pmix_info_t info[], UNUSED size_t info_count, UNUSED pmix_info_t results[],
                                UNUSED size_t result_count, pmix_event_notification_cbfunc_fn_t callback, void *context) {
    send_message((struct message_header){.kind = MESSAGE_LOST_CLIENT}, NULL);
    if (callback != NULL)
        callback(PMIX_SUCCESS, NULL, 0, NULL, NULL, context);
}

pmix_status_t watch_lost_clients(void) {
    static pmix_status_t code = PMIX_ERR_LOST_CONNECTION;
    /* Without a callback, the result is the handler's ID or a negative status. */
    pmix_status_t result = PMIx_Register_event_handler(&code, 1, NULL, 0, forward_lost_client, NULL, NULL);
    return result < 0 ? result : PMIX_SUCCESS;
}

/* context is a copy of the header of the launcher's request. */
static void send_exported_data(pmix_status_t status, char *data, size_t size, void *context) {
    struct message_header *header = context;
    header->payload_size = status == PMIX_SUCCESS ? size : 0;
    send_message(*header, data);
    free(header);
}

static void export_data(const char *namespace, struct message_header header) {
    pmix_proc_t process;
    PMIX_LOAD_PROCID(&process, namespace, header.rank);
    void *context = memcpy(allocate_bytes(sizeof header), &header, sizeof header);
    pmix_status_t status = PMIx_server_dmodex_request(&process, send_exported_data, context);
    if (status != PMIX_SUCCESS)
        send_exported_data(status, NULL, 0, context);
}

void serve_launcher(const char *namespace) {
    struct message_header header;
    for (char *payload; (payload = receive_message(&header)) != NULL;) {
        if (header.kind == MESSAGE_REPLY) {
            complete_request(header, payload);
        } else if (header.kind == MESSAGE_EXPORT) {
            free(payload);
            export_data(namespace, header);
        } else {
            errx(EXIT_FAILURE, "the launcher sent a message of the unexpected kind %ju", (uintmax_t)header.kind);
        }
    }
    set_admission_flag(&admission.has_launcher_ended, true);
}
