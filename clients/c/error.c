// Error messages, and the checks of input that several calls share.
#include "internal.h"

#include <stdarg.h>

enum { MAX_QUOTED_BYTES = 64 };

_Thread_local rootcast_error last_error;

const rootcast_error *rootcast_get_error(void) { return &last_error; }

bool rootcast_is_retryable(rootcast_status status) {
  return status == ROOTCAST_NOT_FRESH || status == ROOTCAST_UNAVAILABLE || status == ROOTCAST_OVERLOADED;
}

static const char *get_status_name(rootcast_status status) {
  static const char *const wire_names[] = {"ok",
                                           "not fresh",
                                           "unavailable",
                                           "overloaded",
                                           "not found",
                                           "condition failed",
                                           "outcome unknown",
                                           "wrong store",
                                           "snapshot expired",
                                           "barrier aborted",
                                           "too large",
                                           "quota exceeded",
                                           "permission denied",
                                           "invalid argument",
                                           "lease expired",
                                           "key exists"};
  switch (status) {
  case ROOTCAST_CANCELED: return "canceled";
  case ROOTCAST_CLOSED: return "closed";
  case ROOTCAST_LEASE_UNCONFIRMED: return "lease may have expired";
  case ROOTCAST_VALUE_REPLACED: return "the followed value was replaced";
  default: return status <= ROOTCAST_KEY_EXISTS ? wire_names[status] : "unknown error";
  }
}

rootcast_status set_error(rootcast_status status, const char *format, ...) {
  char message[ROOTCAST_MESSAGE_BYTES];
  int size = snprintf(message, sizeof message, "%s: ", get_status_name(status));
  va_list arguments;
  va_start(arguments, format);
  vsnprintf(message + size, sizeof message - size, format, arguments);
  va_end(arguments);
  strcpy(last_error.message, message);
  last_error.are_writes_applied = false;
  return status;
}

void extend_error(const char *format, ...) {
  size_t size = strlen(last_error.message);
  va_list arguments;
  va_start(arguments, format);
  vsnprintf(last_error.message + size, sizeof last_error.message - size, format, arguments);
  va_end(arguments);
}

struct quoted quote_bytes(rootcast_bytes bytes) {
  struct quoted quoted = {"\""};
  char *end = quoted.text + 1;
  for (size_t index = 0; index < MIN(bytes.size, MAX_QUOTED_BYTES); index++) {
    unsigned char byte = bytes.data[index];
    end += sprintf(end, byte < ' ' || byte > '~' || byte == '"' || byte == '\\' ? "\\x%02x" : "%c", byte);
  }
  strcpy(end, bytes.size > MAX_QUOTED_BYTES ? "\"..." : "\"");
  return quoted;
}

rootcast_status check_limit(const char *quantity, size_t actual, size_t limit) {
  if (actual <= limit) return ROOTCAST_OK;
  return set_error(ROOTCAST_TOO_LARGE, "%s is %zu, and the limit is %zu", quantity, actual, limit);
}

rootcast_status check_bytes(const char *name, rootcast_bytes bytes, size_t limit) {
  if (!bytes.data && bytes.size > 0) return set_error(ROOTCAST_INVALID_ARGUMENT, "%s is NULL", name);
  if (bytes.size <= limit) return ROOTCAST_OK;
  return set_error(ROOTCAST_TOO_LARGE, "%s size in bytes is %zu, and the limit is %zu", name, bytes.size, limit);
}

rootcast_status check_key(const char *name, rootcast_bytes key) {
  return key.size == 0 ? set_error(ROOTCAST_INVALID_ARGUMENT, "%s is empty", name) : check_bytes(name, key, MAX_KEY_BYTES);
}
