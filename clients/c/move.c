// The results of moves, copies and sequential puts. See kv.PackedResults and kv.SequentialKeys.
#include "internal.h"

#include <endian.h>

static rootcast_entry build_entry(rootcast_bytes prefix, rootcast_bytes name, uint64_t version) {
  char *value = allocate_zeroed(1 + prefix.size + name.size + 1), *key = value + 1; // the layout of copy_entry
  memcpy(mempcpy(key, prefix.data, prefix.size), name.data, name.size);
  return (rootcast_entry){{key, prefix.size + name.size}, {value, 0}, version};
}

int64_t take_transfer(struct decoder *reply, rootcast_bytes destination, uint64_t *integer_count, rootcast_result *keys) {
  uint64_t header = take_int(reply), size = header & ((1 << NAME_SIZE_BITS) - 1);
  struct buffer encoded = {0};
  for (*integer_count += 1; encoded.size < size; *integer_count += 1)
    append_raw(&encoded, &(uint64_t){htole64(take_int(reply))}, WORD_BYTES);
  struct decoder names = {.rest = {encoded.data, size}};
  if (keys && size > 0) keys->entries = resize_memory(NULL, MIN(size, header >> NAME_SIZE_BITS) * sizeof *keys->entries);
  while (keys && names.rest.size > 0 && keys->entry_count < header >> NAME_SIZE_BITS) {
    rootcast_bytes name = take_bytes(&names);
    if (names.has_failed) break;
    keys->entries[keys->entry_count++] = build_entry(destination, name, keys->snapshot.version);
  }
  require_valid(reply, !names.has_failed);
  free(encoded.data);
  return header >> NAME_SIZE_BITS;
}

// Orders pointers to the elements of one array by key, and then by index.
static int compare_puts(const void *left_pointer, const void *right_pointer) {
  const rootcast_operation *left = *(const rootcast_operation *const *)left_pointer;
  const rootcast_operation *right = *(const rootcast_operation *const *)right_pointer;
  int order = compare_bytes(left->key, right->key);
  return order != 0 ? order : (left > right) - (left < right);
}

void generate_sequential_keys(rootcast_txn txn, rootcast_result *keys) {
  const rootcast_operation **sorted = resize_memory(NULL, txn.operation_count * sizeof *sorted);
  size_t put_count = 0;
  for (size_t index = 0; index < txn.operation_count; index++) {
    if (txn.operations[index].kind == ROOTCAST_PUT_SEQUENTIAL) sorted[put_count++] = &txn.operations[index];
  }
  qsort(sorted, put_count, sizeof *sorted, compare_puts);
  for (size_t index = 0, first_index = 0; index < put_count; index++) {
    if (compare_bytes(sorted[index]->key, sorted[first_index]->key) != 0) first_index = index;
    rootcast_result *result = &keys[sorted[index] - txn.operations];
    char name[2 * SEQUENCE_DIGITS + 2];
    snprintf(name, sizeof name, "%0*" PRIu64 ".%05zu", SEQUENCE_DIGITS, result->snapshot.version, index - first_index);
    if (index == first_index) name[SEQUENCE_DIGITS] = '\0';
    result->entries = resize_memory(NULL, sizeof *result->entries);
    result->entries[result->entry_count++] =
        build_entry(sorted[index]->key, rootcast_wrap_string(name), result->snapshot.version);
  }
  free(sorted);
}
