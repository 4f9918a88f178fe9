// rootcast._native converts arguments and results, and releases the GIL around each call. _native.pyi has the signatures.
//
// Arguments are immutable objects, so the memory that a call borrows from them stays unchanged without the GIL.
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030A0000
#include <Python.h>
#include <stdatomic.h>

#include "librootcast/bindings.h"

#include <poll.h>
#include <sys/syscall.h>

#define CLIENT "rootcast_client"
#define SESSION "rootcast_session"
#define WATCH "rootcast_watch"
#define FOLLOWER "rootcast_follower"
#define LEASE "rootcast_lease"
#define ROUND_CALL "round_call"

#define RUN_WITHOUT_GIL(statement) \
  do { \
    PyThreadState *thread_state = PyEval_SaveThread(); \
    statement; \
    PyEval_RestoreThread(thread_state); \
  } while (0)
#define RAISE_IF_ERROR(call) \
  do { \
    rootcast_status status; \
    RUN_WITHOUT_GIL(status = (call)); \
    if (raise_error(status)) return NULL; \
  } while (0)

// Errors and signals

// A handler's exception stays set. The call then fails, and raises that exception.
static bool check_signals(void *Py_UNUSED(context)) {
  // Only the main thread runs signal handlers. Another could take the GIL while the interpreter exits.
  if (syscall(SYS_gettid) != getpid()) return false;
  PyGILState_STATE state = PyGILState_Ensure();
  bool has_exception = PyErr_CheckSignals() != 0;
  PyGILState_Release(state);
  return has_exception;
}

static bool should_cancel_call(void *context) {
  if (cancellation_descriptor < 0) return check_signals(context);
  return poll(&(struct pollfd){.fd = cancellation_descriptor, .events = POLLIN}, 1, 0) > 0;
}

// Returns the exception for a failure of this thread's last call, or NULL if a signal handler has raised another.
static PyObject *build_error(rootcast_status status) {
  if (PyErr_Occurred()) return NULL;
  const rootcast_error *error = rootcast_get_error();
  // The details are copied before any Python code runs, which could make another call.
  PyObject *details = Py_BuildValue("(iyn(KK)Iy#i)", status, error->message, (Py_ssize_t)error->failed_condition,
                                    error->token.store, error->token.version, error->missing_count, error->missing_ranks,
                                    (Py_ssize_t)(error->listed_count * sizeof(uint32_t)), error->are_writes_applied);
  PyObject *module = details ? PyImport_ImportModule("rootcast._errors") : NULL;
  PyObject *exception = module ? PyObject_CallMethod(module, "build_error", "O", details) : NULL;
  Py_XDECREF(module);
  Py_XDECREF(details);
  return exception;
}

// Takes the reference to exception, which may be NULL, and returns NULL.
static PyObject *raise_exception(PyObject *exception) {
  if (exception) PyErr_SetObject((PyObject *)Py_TYPE(exception), exception);
  Py_XDECREF(exception);
  return NULL;
}

static bool raise_error(rootcast_status status) {
  if (status != ROOTCAST_OK) raise_exception(build_error(status));
  return status != ROOTCAST_OK;
}

// Arguments: converters for "O&"

static int convert_key(PyObject *object, rootcast_bytes *key) {
  Py_ssize_t size = 0;
  if (PyUnicode_Check(object)) {
    key->data = PyUnicode_AsUTF8AndSize(object, &size);
  } else if (PyBytes_AsStringAndSize(object, (char **)&key->data, &size) != 0) {
    PyErr_Format(PyExc_TypeError, "key has type %R: expected str or bytes", Py_TYPE(object));
    return false;
  }
  key->size = size;
  return key->data != NULL;
}

static int convert_uint64(PyObject *object, uint64_t *number) {
  *number = PyLong_AsUnsignedLongLong(object);
  return !PyErr_Occurred();
}

static int convert_timeout(PyObject *object, rootcast_options *options) {
  double milliseconds = PyFloat_AsDouble(object) * 1000;
  if (!(milliseconds > 0)) {
    PyObject *type = PyErr_Occurred() ? PyExc_TypeError : PyExc_ValueError;
    PyErr_Clear();
    PyErr_Format(type, "timeout is %R: expected a positive number of seconds", object);
    return false;
  }
  options->timeout_ms = milliseconds < 1e18 ? (int64_t)milliseconds + (milliseconds < 1) : ROOTCAST_NO_TIMEOUT;
  options->should_cancel = should_cancel_call;
  return true;
}

static int convert_freshness(PyObject *object, rootcast_options *options) {
  if (!PyTuple_Check(object) || PyTuple_Size(object) != 3) {
    PyErr_Format(PyExc_TypeError, "freshness is %R: expected a rootcast.Freshness", object);
    return false;
  }
  return PyArg_ParseTuple(object, "i(O&O&)L", &options->freshness, convert_uint64, &options->token.store, convert_uint64,
                          &options->token.version, &options->max_staleness_ms);
}

static int convert_session(PyObject *object, rootcast_session **session) {
  return (*session = PyCapsule_GetPointer(object, SESSION)) != NULL;
}

static int convert_round_call(PyObject *object, struct round_call **call) {
  return (*call = PyCapsule_GetPointer(object, ROUND_CALL)) != NULL;
}

static int convert_condition(PyObject *object, rootcast_condition *condition) {
  return PyArg_ParseTuple(object, "iO&O&O&", &condition->kind, convert_key, &condition->key, convert_key, &condition->value,
                          convert_uint64, &condition->version);
}

static int convert_operation(PyObject *object, rootcast_operation *operation) {
  return PyArg_ParseTuple(object, "iO&O&LO&L", &operation->kind, convert_key, &operation->key, convert_key, &operation->value,
                          &operation->delta, convert_uint64, &operation->lease_id, &operation->ttl_ms);
}

// Results

// A handle holds a reference to its owner, so that the owner is freed last.
static void free_handle(PyObject *handle) {
  const char *name = PyCapsule_GetName(handle);
  void *pointer = PyCapsule_GetPointer(handle, name);
  if (strcmp(name, CLIENT) == 0) RUN_WITHOUT_GIL(rootcast_free_client(pointer));
  if (strcmp(name, SESSION) == 0) rootcast_free_session(pointer);
  if (strcmp(name, WATCH) == 0) rootcast_free_watch(pointer);
  if (strcmp(name, FOLLOWER) == 0) rootcast_free_follower(pointer);
  if (strcmp(name, LEASE) == 0) RUN_WITHOUT_GIL(rootcast_free_lease(pointer));
  if (strcmp(name, ROUND_CALL) == 0) {
    close_round_call(pointer);
    PyMem_Free(pointer);
  }
  Py_XDECREF((PyObject *)PyCapsule_GetContext(handle));
}

static PyObject *build_handle(void *pointer, const char *name, PyObject *owner) {
  PyObject *handle = PyCapsule_New(pointer, name, free_handle);
  if (handle) PyCapsule_SetContext(handle, Py_XNewRef(owner));
  return handle;
}

static PyObject *build_token(rootcast_token token) { return Py_BuildValue("KK", token.store, token.version); }

static bool set_item(PyObject *list, size_t index, PyObject *item) { return item && PyList_SetItem(list, index, item) == 0; }

static PyObject *build_bytes(rootcast_bytes bytes) { return PyBytes_FromStringAndSize(bytes.data, bytes.size); }

static PyObject *build_key(const rootcast_entry *entry) { return build_bytes(entry->key); }

static PyObject *build_optional_value(const rootcast_entry *entry) {
  return entry->modified_version != 0 ? build_bytes(entry->value) : Py_NewRef(Py_None);
}

static PyObject *build_column(const rootcast_result *result, PyObject *(*build_element)(const rootcast_entry *)) {
  PyObject *elements = PyList_New(result->entry_count);
  for (size_t index = 0; elements && index < result->entry_count; index++) {
    if (!set_item(elements, index, build_element(&result->entries[index]))) Py_CLEAR(elements);
  }
  return elements;
}

// The module's state.
struct result_types {
  PyObject *token, *entry;
};

// Calls tuple.__new__ with arguments, which it releases, because the constructor of a NamedTuple is a Python function.
// The fields are immutable and have no cycle, so the garbage collector need not traverse the result.
static PyObject *build_named_tuple(PyObject *type, PyObject *arguments) {
  newfunc create_tuple = (newfunc)PyType_GetSlot(&PyTuple_Type, Py_tp_new);
  PyObject *created = arguments ? create_tuple((PyTypeObject *)type, arguments, NULL) : NULL;
  if (created) PyObject_GC_UnTrack(created);
  Py_XDECREF(arguments);
  return created;
}

static PyObject *build_named_token(PyObject *module, rootcast_token token) {
  const struct result_types *types = PyModule_GetState(module);
  return build_named_tuple(types->token, Py_BuildValue("(N)", build_token(token)));
}

// Converts the entries of result, and frees it.
static PyObject *build_entries(PyObject *module, rootcast_result *result) {
  const struct result_types *types = PyModule_GetState(module);
  PyObject *snapshot = build_named_token(module, result->snapshot);
  PyObject *entries = snapshot ? PyList_New(result->entry_count) : NULL;
  for (size_t index = 0; entries && index < result->entry_count; index++) {
    const rootcast_entry *entry = &result->entries[index];
    PyObject *arguments =
        Py_BuildValue("((NNKO))", build_bytes(entry->key), build_bytes(entry->value), entry->modified_version, snapshot);
    if (!set_item(entries, index, build_named_tuple(types->entry, arguments))) Py_CLEAR(entries);
  }
  Py_XDECREF(snapshot);
  rootcast_free_result(result);
  return entries;
}

// Converts the values of result, and frees it.
static PyObject *build_values(PyObject *Py_UNUSED(module), rootcast_result *result) {
  PyObject *values = build_column(result, build_optional_value);
  rootcast_free_result(result);
  return values;
}

// Functions

#define DEFINE_FUNCTION(name) static PyObject *python_##name(__attribute__((unused)) PyObject *module, PyObject *arguments)
// Declares session and options, and parses them from the first two arguments.
#define PARSE_CALL(format, ...) \
  rootcast_session *session; \
  rootcast_options options = {0}; \
  if (!PyArg_ParseTuple(arguments, "O&O&" format, convert_session, &session, convert_timeout, &options, __VA_ARGS__)) return NULL

// Must precede every read. The types are never released.
DEFINE_FUNCTION(set_result_types) {
  struct result_types *types = PyModule_GetState(module);
  if (!PyArg_ParseTuple(arguments, "O!O!", &PyType_Type, &types->token, &PyType_Type, &types->entry)) return NULL;
  Py_INCREF(types->token);
  Py_INCREF(types->entry);
  return Py_NewRef(Py_None);
}

DEFINE_FUNCTION(set_cancellation_descriptor) {
  return PyArg_ParseTuple(arguments, "i", &cancellation_descriptor) ? Py_NewRef(Py_None) : NULL;
}

DEFINE_FUNCTION(dial) {
  const char *endpoints;
  rootcast_options options = {0};
  rootcast_client *client;
  if (!PyArg_ParseTuple(arguments, "zO&", &endpoints, convert_timeout, &options)) return NULL;
  RAISE_IF_ERROR(rootcast_dial(endpoints, &options, &client));
  return build_handle(client, CLIENT, NULL);
}

DEFINE_FUNCTION(close_client) {
  rootcast_client *client = PyCapsule_GetPointer(PyTuple_GetItem(arguments, 0), CLIENT);
  RUN_WITHOUT_GIL(rootcast_close_client(client));
  return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

DEFINE_FUNCTION(await_removals) {
  (void)arguments;
  RUN_WITHOUT_GIL(await_removals());
  Py_RETURN_NONE;
}

DEFINE_FUNCTION(new_session) {
  PyObject *owner = PyTuple_GetItem(arguments, 0);
  rootcast_client *client = PyCapsule_GetPointer(owner, CLIENT);
  return client ? build_handle(rootcast_new_session(client), SESSION, owner) : NULL;
}

DEFINE_FUNCTION(get_token) {
  rootcast_session *session;
  return PyArg_ParseTuple(arguments, "O&", convert_session, &session) ? build_token(rootcast_get_token(session)) : NULL;
}

DEFINE_FUNCTION(parse_token) {
  const char *text;
  rootcast_token token;
  if (!PyArg_ParseTuple(arguments, "s;expected a rootcast.Token or its text", &text) ||
      raise_error(rootcast_parse_token(text, &token)))
    return NULL;
  return build_token(token);
}

DEFINE_FUNCTION(observe) {
  rootcast_session *session;
  rootcast_token token;
  if (!PyArg_ParseTuple(arguments, "O&(O&O&)", convert_session, &session, convert_uint64, &token.store, convert_uint64,
                        &token.version))
    return NULL;
  return raise_error(rootcast_observe(session, token)) ? NULL : Py_NewRef(Py_None);
}

static PyObject *build_operation_result(rootcast_operation_kind kind, int64_t result, const rootcast_result *keys) {
  if (kind == ROOTCAST_PUT_SEQUENTIAL) return build_bytes(keys->entries[0].key);
  if (kind >= ROOTCAST_MOVE) {
    PyObject *key_list = build_column(keys, build_key);
    return key_list ? Py_BuildValue("LN", (long long)result, key_list) : NULL;
  }
  if (kind == ROOTCAST_PUT_IF_ABSENT || kind == ROOTCAST_PUT_IF_PRESENT) return PyBool_FromLong(result != 0);
  return kind == ROOTCAST_ADD ? PyLong_FromLongLong(result) : Py_NewRef(Py_None);
}

DEFINE_FUNCTION(commit) {
  PyObject *condition_tuple, *operation_tuple;
  PARSE_CALL("O!O!", &PyTuple_Type, &condition_tuple, &PyTuple_Type, &operation_tuple);
  size_t condition_count = PyTuple_Size(condition_tuple), operation_count = PyTuple_Size(operation_tuple);
  rootcast_condition *conditions = PyMem_Calloc(condition_count, sizeof *conditions);
  rootcast_operation *operations = PyMem_Calloc(operation_count, sizeof *operations);
  int64_t *results = PyMem_Calloc(operation_count, sizeof *results);
  rootcast_result *keys = PyMem_Calloc(operation_count, sizeof *keys);
  bool is_valid = (conditions && operations && results && keys) || PyErr_NoMemory();
  for (size_t index = 0; is_valid && index < condition_count; index++)
    is_valid = convert_condition(PyTuple_GetItem(condition_tuple, index), &conditions[index]);
  for (size_t index = 0; is_valid && index < operation_count; index++)
    is_valid = convert_operation(PyTuple_GetItem(operation_tuple, index), &operations[index]);
  rootcast_txn txn = {conditions, condition_count, operations, operation_count};
  rootcast_token token = {0};
  rootcast_status status = ROOTCAST_OK;
  if (is_valid) RUN_WITHOUT_GIL(status = rootcast_commit_with_keys(session, txn, &options, &token, results, keys));
  PyObject *result_list = is_valid && !raise_error(status) ? PyList_New(operation_count) : NULL;
  for (size_t index = 0; result_list && index < operation_count; index++) {
    PyObject *result = build_operation_result(operations[index].kind, results[index], &keys[index]);
    if (!set_item(result_list, index, result)) Py_CLEAR(result_list);
  }
  PyMem_Free(conditions);
  PyMem_Free(operations);
  PyMem_Free(results);
  for (size_t index = 0; keys && index < operation_count; index++) rootcast_free_result(&keys[index]);
  PyMem_Free(keys);
  return result_list ? Py_BuildValue("(KK)N", token.store, token.version, result_list) : NULL;
}

DEFINE_FUNCTION(add) {
  rootcast_bytes key;
  long long delta;
  int64_t sum = 0;
  PARSE_CALL("O&L", convert_key, &key, &delta);
  RAISE_IF_ERROR(rootcast_add(session, key, delta, &options, &sum));
  return PyLong_FromLongLong(sum);
}

DEFINE_FUNCTION(delete_key) {
  rootcast_bytes key;
  int64_t size = 0;
  PARSE_CALL("O&", convert_key, &key);
  RAISE_IF_ERROR(delete_and_report_size(session, key, &options, &size));
  return PyBool_FromLong(size >= 0);
}

DEFINE_FUNCTION(get) {
  rootcast_bytes key;
  int should_wait;
  rootcast_result result = {0};
  PARSE_CALL("O&O&p", convert_freshness, &options, convert_key, &key, &should_wait);
  RAISE_IF_ERROR((should_wait ? rootcast_wait_for_key : rootcast_get)(session, key, &options, &result));
  return build_entries(module, &result);
}

static PyObject *read_keys(PyObject *module, PyObject *arguments, PyObject *(*convert_result)(PyObject *, rootcast_result *)) {
  PyObject *key_tuple;
  PARSE_CALL("O&O!", convert_freshness, &options, &PyTuple_Type, &key_tuple);
  size_t key_count = PyTuple_Size(key_tuple);
  rootcast_bytes *keys = PyMem_Calloc(key_count, sizeof *keys);
  bool is_valid = keys || PyErr_NoMemory();
  for (size_t index = 0; is_valid && index < key_count; index++)
    is_valid = convert_key(PyTuple_GetItem(key_tuple, index), &keys[index]);
  rootcast_result result = {0};
  rootcast_status status = ROOTCAST_OK;
  if (is_valid) RUN_WITHOUT_GIL(status = rootcast_get_many(session, keys, key_count, &options, &result));
  PyMem_Free(keys);
  return is_valid && !raise_error(status) ? convert_result(module, &result) : NULL;
}

DEFINE_FUNCTION(get_many) { return read_keys(module, arguments, build_entries); }

DEFINE_FUNCTION(get_values) { return read_keys(module, arguments, build_values); }

DEFINE_FUNCTION(list_prefix) {
  rootcast_bytes prefix;
  rootcast_range range;
  int is_one_level, is_keys_only, is_reverse;
  rootcast_result result;
  PARSE_CALL("O&O&(O&O&O&)ppp", convert_freshness, &options, convert_key, &prefix, convert_key, &range.start, convert_key,
             &range.end, convert_uint64, &range.limit, &is_one_level, &is_keys_only, &is_reverse);
  unsigned flags = is_one_level * ROOTCAST_ONE_LEVEL | is_keys_only * ROOTCAST_KEYS_ONLY | is_reverse * ROOTCAST_REVERSE;
  RAISE_IF_ERROR(rootcast_list_range(session, prefix, range, flags, &options, &result));
  return build_entries(module, &result);
}

DEFINE_FUNCTION(count_keys) {
  rootcast_bytes prefix;
  rootcast_range range;
  uint64_t key_count;
  PARSE_CALL("O&O&(O&O&O&)", convert_freshness, &options, convert_key, &prefix, convert_key, &range.start, convert_key,
             &range.end, convert_uint64, &range.limit);
  RAISE_IF_ERROR(rootcast_count(session, prefix, range, &options, &key_count, NULL));
  return PyLong_FromUnsignedLongLong(key_count);
}

DEFINE_FUNCTION(open_round_call) {
  rootcast_session *session;
  rootcast_bytes name;
  int rank, is_gather;
  if (!PyArg_ParseTuple(arguments, "O&O&ip", convert_session, &session, convert_key, &name, &rank, &is_gather)) return NULL;
  struct round_call *call = PyMem_Malloc(sizeof *call);
  if (!call) return PyErr_NoMemory();
  if (!raise_error(open_round_call(session, name, rank, is_gather, call)))
    return build_handle(call, ROUND_CALL, PyTuple_GetItem(arguments, 0));
  PyMem_Free(call);
  return NULL;
}

// Declares call, options and size, and parses them from the first three arguments.
#define PARSE_ROUND_CALL(format, ...) \
  struct round_call *call; \
  rootcast_options options = {0}; \
  int size; \
  if (!PyArg_ParseTuple(arguments, "O&O&i" format, convert_round_call, &call, convert_timeout, &options, &size, __VA_ARGS__)) \
  return NULL

// fence and allgather return their Error, and raise only an exception that leaves the round's outcome in the session.
DEFINE_FUNCTION(fence) {
  PyObject *operation_tuple;
  PARSE_ROUND_CALL("O!", &PyTuple_Type, &operation_tuple);
  size_t operation_count = PyTuple_Size(operation_tuple);
  rootcast_operation *operations = PyMem_Calloc(operation_count, sizeof *operations);
  bool is_valid = operations || PyErr_NoMemory();
  for (size_t index = 0; is_valid && index < operation_count; index++)
    is_valid = convert_operation(PyTuple_GetItem(operation_tuple, index), &operations[index]);
  rootcast_txn txn = {.operations = operations, .operation_count = operation_count};
  rootcast_status status = ROOTCAST_OK;
  if (is_valid) RUN_WITHOUT_GIL(status = run_fence(call, size, txn, &options));
  PyMem_Free(operations);
  if (PyErr_Occurred()) return NULL;
  return status == ROOTCAST_OK ? build_named_token(module, call->outcome->token) : build_error(status);
}

DEFINE_FUNCTION(allgather) {
  rootcast_bytes value;
  rootcast_status status;
  PARSE_ROUND_CALL("O&", convert_key, &value);
  RUN_WITHOUT_GIL(status = run_allgather(call, size, value, &options));
  if (PyErr_Occurred()) return NULL;
  return status == ROOTCAST_OK ? build_column(&call->outcome->values, build_optional_value) : build_error(status);
}

// The getter of RoundCall.result. It runs no bytecode, and so no signal handler.
DEFINE_FUNCTION(take_round_result) {
  PyObject *owner = PyTuple_GetItem(arguments, 0);
  PyObject *handle = owner ? PyObject_GetAttrString(owner, "_handle") : NULL;
  struct round_call *call;
  PyObject *reply = handle && convert_round_call(handle, &call) ? PyObject_GetAttrString(owner, "_reply") : NULL;
  // The traceback of an error refers to owner. A cycle would delay the release of the session.
  if (reply && PyObject_SetAttrString(owner, "_reply", Py_None) != 0) Py_CLEAR(reply);
  if (reply) acknowledge_outcome(call);
  Py_XDECREF(handle);
  return reply && PyExceptionInstance_Check(reply) ? raise_exception(reply) : reply;
}

DEFINE_FUNCTION(open_watch) {
  rootcast_bytes key;
  int is_prefix;
  rootcast_watch *watch;
  PARSE_CALL("O&O&p", convert_freshness, &options, convert_key, &key, &is_prefix);
  RAISE_IF_ERROR(rootcast_open_watch(session, key, is_prefix, &options, &watch));
  return build_handle(watch, WATCH, PyTuple_GetItem(arguments, 0));
}

DEFINE_FUNCTION(follow) {
  rootcast_bytes key;
  Py_ssize_t offset;
  rootcast_follower *follower;
  PARSE_CALL("O&O&n", convert_freshness, &options, convert_key, &key, &offset);
  RAISE_IF_ERROR(rootcast_follow(session, key, offset, &options, &follower));
  return build_handle(follower, FOLLOWER, PyTuple_GetItem(arguments, 0));
}

DEFINE_FUNCTION(follow_sequence) {
  rootcast_bytes prefix, after_key;
  rootcast_follower *follower;
  PARSE_CALL("O&O&O&", convert_freshness, &options, convert_key, &prefix, convert_key, &after_key);
  RAISE_IF_ERROR(rootcast_follow_sequence(session, prefix, after_key, &options, &follower));
  return build_handle(follower, FOLLOWER, PyTuple_GetItem(arguments, 0));
}

DEFINE_FUNCTION(read_stream) {
  PyObject *handle;
  rootcast_options options = {0};
  rootcast_result result;
  if (!PyArg_ParseTuple(arguments, "OO&", &handle, convert_timeout, &options)) return NULL;
  bool is_watch = PyCapsule_IsValid(handle, WATCH);
  void *stream = PyCapsule_GetPointer(handle, is_watch ? WATCH : FOLLOWER);
  if (!stream) return NULL;
  RAISE_IF_ERROR(is_watch ? rootcast_read_watch(stream, &options, &result) : rootcast_read_follower(stream, &options, &result));
  rootcast_token snapshot = result.snapshot;
  PyObject *is_reset = result.is_reset ? Py_True : Py_False;
  return Py_BuildValue("(KK)NO", snapshot.store, snapshot.version, build_entries(module, &result), is_reset);
}

DEFINE_FUNCTION(grant_lease) {
  long long ttl_ms;
  rootcast_lease *lease;
  PARSE_CALL("L", &ttl_ms);
  RAISE_IF_ERROR(rootcast_grant_lease(session, ttl_ms, &options, &lease));
  return build_handle(lease, LEASE, PyTuple_GetItem(arguments, 0));
}

DEFINE_FUNCTION(resume_lease) {
  uint64_t id;
  rootcast_lease *lease;
  PARSE_CALL("O&", convert_uint64, &id);
  RAISE_IF_ERROR(rootcast_resume_lease(session, id, &options, &lease));
  return build_handle(lease, LEASE, PyTuple_GetItem(arguments, 0));
}

DEFINE_FUNCTION(revoke_lease) {
  uint64_t id;
  rootcast_token token;
  PARSE_CALL("O&", convert_uint64, &id);
  RAISE_IF_ERROR(rootcast_revoke_lease(session, id, &options, &token));
  return build_token(token);
}

DEFINE_FUNCTION(get_lease_id) {
  const rootcast_lease *lease = PyCapsule_GetPointer(PyTuple_GetItem(arguments, 0), LEASE);
  return lease ? PyLong_FromUnsignedLongLong(rootcast_get_lease_id(lease)) : NULL;
}

DEFINE_FUNCTION(check_lease) {
  rootcast_lease *lease = PyCapsule_GetPointer(PyTuple_GetItem(arguments, 0), LEASE);
  return lease && !raise_error(rootcast_check_lease(lease)) ? Py_NewRef(Py_None) : NULL;
}

DEFINE_FUNCTION(close_lease) {
  rootcast_close_lease(PyCapsule_GetPointer(PyTuple_GetItem(arguments, 0), LEASE));
  return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

DEFINE_FUNCTION(lock) {
  rootcast_bytes name;
  PyObject *handle;
  rootcast_held_lock lock;
  PARSE_CALL("O&O", convert_key, &name, &handle);
  rootcast_lease *lease = PyCapsule_GetPointer(handle, LEASE);
  if (!lease) return NULL;
  RAISE_IF_ERROR(rootcast_lock(session, name, lease, &options, &lock));
  return Py_BuildValue("y#K", lock.key, (Py_ssize_t)lock.key_size, lock.fencing_token);
}

DEFINE_FUNCTION(unlock) {
  rootcast_bytes key;
  rootcast_token token;
  PARSE_CALL("O&", convert_key, &key);
  rootcast_held_lock lock = {.key_size = key.size < sizeof lock.key ? key.size : 0};
  memcpy(lock.key, key.data, lock.key_size);
  RAISE_IF_ERROR(rootcast_unlock(session, &lock, &options, &token));
  return build_token(token);
}

#define LIST_FUNCTION(name) \
  { #name, python_##name, METH_VARARGS, NULL }

static PyMethodDef functions[] = {LIST_FUNCTION(dial),
                                  LIST_FUNCTION(close_client),
                                  LIST_FUNCTION(await_removals),
                                  LIST_FUNCTION(new_session),
                                  LIST_FUNCTION(get_token),
                                  LIST_FUNCTION(parse_token),
                                  LIST_FUNCTION(observe),
                                  LIST_FUNCTION(commit),
                                  LIST_FUNCTION(add),
                                  LIST_FUNCTION(get),
                                  LIST_FUNCTION(get_many),
                                  LIST_FUNCTION(get_values),
                                  LIST_FUNCTION(list_prefix),
                                  LIST_FUNCTION(count_keys),
                                  LIST_FUNCTION(open_round_call),
                                  LIST_FUNCTION(take_round_result),
                                  LIST_FUNCTION(fence),
                                  LIST_FUNCTION(open_watch),
                                  LIST_FUNCTION(read_stream),
                                  LIST_FUNCTION(grant_lease),
                                  LIST_FUNCTION(resume_lease),
                                  LIST_FUNCTION(revoke_lease),
                                  LIST_FUNCTION(get_lease_id),
                                  LIST_FUNCTION(check_lease),
                                  LIST_FUNCTION(close_lease),
                                  LIST_FUNCTION(delete_key),
                                  LIST_FUNCTION(allgather),
                                  LIST_FUNCTION(lock),
                                  LIST_FUNCTION(unlock),
                                  LIST_FUNCTION(follow),
                                  LIST_FUNCTION(follow_sequence),
                                  LIST_FUNCTION(set_cancellation_descriptor),
                                  LIST_FUNCTION(set_result_types),
                                  {0}};

PyMODINIT_FUNC PyInit__native(void) {
  static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "rootcast._native", .m_size = sizeof(struct result_types),
                                   .m_methods = functions};
  // A daemon thread ends when it next needs the GIL, and so cannot delete its own key.
  static atomic_flag is_registered = ATOMIC_FLAG_INIT;
  if (!atomic_flag_test_and_set(&is_registered)) Py_AtExit(drain_all_contenders);
  return PyModuleDef_Init(&definition);
}
