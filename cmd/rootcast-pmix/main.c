/* rootcast-pmix hosts OpenPMIx's server library for one launcher of `rootcast exec`. It has no access to the store. */
#include <err.h>
#include <ftw.h>
#include <pmix.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "channel.h"
#include "requests.h"

enum { ARGUMENT_COUNT = 8, MAX_OPEN_DIRECTORIES = 16, ENCODER_BUFFER_BYTES = 50 };

/* From here on, one discovery saves Open MPI more than it costs MPICH. See journal/pmix.md. */
enum { MIN_TOPOLOGY_SHARING_RANKS = 8 };

/* The command line after the protocol version, in this order. */
struct job {
  const char *namespace, *directory, *host_name;
  uint32_t size, first_rank, rank_count;
};

static void check_status(pmix_status_t status, const char *operation) {
  if (status != PMIX_SUCCESS && status != PMIX_OPERATION_SUCCEEDED)
    errx(EXIT_FAILURE, "%s: %s", operation, PMIx_Error_string(status));
}

static void add_info(void *list, const char *key, const void *value, pmix_data_type_t type) {
  check_status(PMIx_Info_list_add(list, key, value, type), key);
}

/* Releases list. */
static pmix_data_array_t convert_list(void *list) {
  pmix_data_array_t array;
  check_status(PMIx_Info_list_convert(list, &array), "PMIx_Info_list_convert");
  PMIx_Info_list_release(list);
  return array;
}

static void start_server(const struct job *job) {
  /* A client fails if the server offers a security module that the client was built without, such as munge. */
  setenv("PMIX_MCA_psec", "native", 0);
  /* The library discovers the machine's topology, which delays every job. Unless it is shared, nothing uses that, and each
     Open MPI rank repeats the discovery. It is shared as XML only, because a mapping in memory depends on hwloc's release. */
  bool shares_topology = job->rank_count >= MIN_TOPOLOGY_SHARING_RANKS;
  if (!shares_topology) setenv("HWLOC_SYNTHETIC", "pu:1", 0);
  setenv("PMIX_MCA_pmix_hwloc_hole_kind", "none", 0);
  void *list = PMIx_Info_list_start();
  add_info(list, PMIX_SERVER_SHARE_TOPOLOGY, &shares_topology, PMIX_BOOL);
  add_info(list, PMIX_SERVER_TMPDIR, job->directory, PMIX_STRING);
  add_info(list, PMIX_SYSTEM_TMPDIR, job->directory, PMIX_STRING);
  add_info(list, PMIX_HOSTNAME, job->host_name, PMIX_STRING);
  pmix_data_array_t info = convert_list(list);
  check_status(PMIx_server_init(get_server_module(), info.array, info.size), "PMIx_server_init");
  check_status(watch_lost_clients(), "PMIx_Register_event_handler");
}

static bool has_long_name(const char *names) {
  for (const char *suffix = names; *suffix != '\0'; suffix++)
    if (strcspn(suffix, ",") >= ENCODER_BUFFER_BYTES) return true;
  return false;
}

/* The library's encoder for the format "pmix[...]" truncates the number in a host name to an int, and overflows a buffer at a
   long name. That format also accepts a list of literal names. */
static pmix_status_t encode_node_map(const char *names, char **map) {
  if (!has_long_name(names)) {
    pmix_status_t status = PMIx_generate_regex(names, map);
    if (status != PMIX_SUCCESS || strncmp(*map, "pmix[", strlen("pmix[")) != 0) return status;
    free(*map);
  }
  return asprintf(map, "pmix[%s]", names) < 0 ? PMIX_ERR_NOMEM : PMIX_SUCCESS;
}

/* Adds the launcher's next MESSAGE_LAYOUT to list. */
static void receive_map(void *list, const char *key, pmix_status_t (*encode_map)(const char *, char **)) {
  struct message_header header;
  char *text = receive_message(&header), *map = NULL;
  if (text == NULL || header.kind != MESSAGE_LAYOUT) errx(EXIT_FAILURE, "the launcher did not send %s", key);
  check_status(encode_map(text, &map), key);
  add_info(list, key, map, PMIX_REGEX);
  free(map);
  free(text);
}

/* The library derives each rank's node and local rank, and each node's ranks, from the two maps. */
static void register_job(const struct job *job) {
  void *list = PMIx_Info_list_start();
  add_info(list, PMIX_JOBID, job->namespace, PMIX_STRING);
  add_info(list, PMIX_JOB_SIZE, &job->size, PMIX_UINT32);
  add_info(list, PMIX_UNIV_SIZE, &job->size, PMIX_UINT32);
  add_info(list, PMIX_MAX_PROCS, &job->size, PMIX_UINT32);
  add_info(list, PMIX_JOB_NUM_APPS, &(uint32_t){1}, PMIX_UINT32);
  add_info(list, PMIX_APPNUM, &(uint32_t){0}, PMIX_UINT32);
  receive_map(list, PMIX_NODE_MAP, encode_node_map);
  receive_map(list, PMIX_PROC_MAP, PMIx_generate_ppn);
  add_info(list, PMIX_LOCAL_SIZE, &job->rank_count, PMIX_UINT32);
  add_info(list, PMIX_TMPDIR, job->directory, PMIX_STRING);
  add_info(list, PMIX_NSDIR, job->directory, PMIX_STRING);
  add_info(list, PMIX_TDIR_RMCLEAN, &(bool){true}, PMIX_BOOL);
  pmix_data_array_t info = convert_list(list);
  pmix_nspace_t namespace;
  PMIX_LOAD_NSPACE(namespace, job->namespace);
  check_status(PMIx_server_register_nspace(namespace, (int)job->rank_count, info.array, info.size, NULL, NULL),
               "PMIx_server_register_nspace");
}

static void register_rank(const struct job *job, uint32_t rank) {
  pmix_proc_t process;
  PMIX_LOAD_PROCID(&process, job->namespace, rank);
  check_status(PMIx_server_register_client(&process, geteuid(), getegid(), NULL, NULL, NULL), "PMIx_server_register_client");
  char **variables = NULL;
  check_status(PMIx_server_setup_fork(&process, &variables), "PMIx_server_setup_fork");
  for (char **variable = variables; *variable != NULL; variable++) {
    send_message((struct message_header){.kind = MESSAGE_VARIABLE, .rank = rank, .payload_size = strlen(*variable)}, *variable);
    free(*variable);
  }
  free(variables);
}

static uint32_t parse_count(const char *text) { return (uint32_t)strtoul(text, NULL, 10); }

static int remove_entry(const char *path, const struct stat *status, int type, struct FTW *position) {
  (void)status, (void)type, (void)position;
  (void)remove(path);
  return 0;
}

static const char *job_directory;

/* The launcher may have been killed. The directory holds every file of the server and the ranks' shared memory,
   so PMIx_server_finalize is not needed. */
static void remove_job_directory(void) {
  nftw(job_directory, remove_entry, MAX_OPEN_DIRECTORIES, FTW_DEPTH | FTW_PHYS | FTW_MOUNT);
}

int main(int argc, char **argv) {
  if (argc != ARGUMENT_COUNT || strcmp(argv[1], PROTOCOL_VERSION) != 0)
    errx(2, "expected to be started by `rootcast exec` with protocol version " PROTOCOL_VERSION
            ": install both from the same release");
  /* A scheduler may signal every process of the job, and the ranks need PMIx while they write a checkpoint. */
  const int ignored_signals[] = {SIGHUP, SIGINT, SIGPIPE, SIGTERM, SIGUSR1, SIGUSR2};
  for (size_t index = 0; index < sizeof ignored_signals / sizeof *ignored_signals; index++)
    signal(ignored_signals[index], SIG_IGN);
  struct job job = {argv[2], argv[3], argv[4], parse_count(argv[5]), parse_count(argv[6]), parse_count(argv[7])};
  job_directory = job.directory;
  if (atexit(remove_job_directory) != 0) errx(EXIT_FAILURE, "atexit failed");
  start_server(&job);
  register_job(&job);
  for (uint32_t index = 0; index < job.rank_count; index++) register_rank(&job, job.first_rank + index);
  send_message((struct message_header){.kind = MESSAGE_READY}, NULL);
  serve_launcher(job.namespace);
  remove_job_directory();
  _exit(EXIT_SUCCESS);
}
