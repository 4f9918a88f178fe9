// The assembly of a read's result from items and their chunked values.
#include "internal.h"

// The requests of a batch fit in a socket's buffer, so its send needs no concurrent read.
enum { HASH_BYTES = 32, MAX_BATCH_VALUES = 32 };

void push_item(struct items *items, struct item item) {
  if (items->count == items->capacity) {
    items->capacity = 2 * items->capacity + 1;
    items->elements = resize_memory(items->elements, items->capacity * sizeof item);
  }
  items->elements[items->count++] = item;
}

// Returns an entry that owns memory, which starts with the value and has space for the key after it.
static rootcast_entry place_key(char *memory, size_t value_size, rootcast_bytes key, uint64_t version) {
  char *key_data = memory + value_size + 1;
  if (key.size > 0) memcpy(key_data, key.data, key.size);
  memory[value_size] = key_data[key.size] = '\0';
  return (rootcast_entry){{key_data, key.size}, {memory, value_size}, version};
}

rootcast_entry copy_entry(rootcast_bytes key, rootcast_bytes value, uint64_t version) {
  char *memory = resize_memory(NULL, value.size + 1 + key.size + 1);
  if (value.size > 0) memcpy(memory, value.data, value.size);
  return place_key(memory, value.size, key, version);
}

void free_entry(rootcast_entry entry) { free((void *)entry.value.data); }

void truncate_items(struct items *items, size_t count) {
  while (items->count > count) free_entry(items->elements[--items->count].entry);
}

void free_items(struct items *items) {
  truncate_items(items, 0);
  free(items->elements);
  free(items->partial_value.data);
  *items = (struct items){0};
}

void rootcast_free_result(rootcast_result *result) {
  if (!result) return;
  for (size_t index = 0; index < result->entry_count; index++) free_entry(result->entries[index]);
  free(result->entries);
  *result = (rootcast_result){0};
}

void take_item(struct decoder *decoder, rootcast_bytes key, bool has_value, struct items *items) {
  uint64_t version = take_uint(decoder), size = take_uint(decoder);
  rootcast_bytes data = take_bytes(decoder);
  if (!has_value) size = data.size = 0;
  require_valid(decoder, size <= MAX_VALUE_BYTES && data.size == (size > MAX_INLINE_BYTES ? HASH_BYTES : size));
  push_item(items, (struct item){copy_entry(key, data, version), size});
}

// Pins the snapshot of items after each TRANSFER_PIN_DELAY of their transfer.
static rootcast_status renew_pin(struct call *call, struct items *items) {
  if (items->pin_time == 0) items->pin_time = read_clock() + TRANSFER_PIN_DELAY;
  if (read_clock() < items->pin_time) return ROOTCAST_OK;
  struct request request = {.call = call};
  while (start_attempt(&request)) {
    append_uint(begin_frame(&request, TYPE_PIN, TYPE_PIN_REPLY), items->snapshot.version);
    exchange_frames(&request);
  }
  if (request.status == ROOTCAST_OK) items->pin_time = read_clock() + TRANSFER_PIN_DELAY;
  return request.status;
}

static void append_value_request(struct request *request, size_t frame_index, uint64_t version, const struct item *item,
                                 size_t offset) {
  struct buffer *frame = begin_pipelined_frame(request, TYPE_READ_VALUE, TYPE_VALUE_REPLY, frame_index);
  append_uint(frame, version);
  append_bytes(frame, item->entry.key);
  append_raw(frame, item->entry.value.data, HASH_BYTES);
  append_uint(frame, offset);
}

// Appends the page at offset, which must have page_size bytes, to value.
static rootcast_status fetch_value_page(struct call *call, uint64_t version, const struct item *item, size_t offset,
                                        size_t page_size, struct buffer *value) {
  struct request request = {.call = call};
  while (start_attempt(&request)) {
    append_value_request(&request, 0, version, item, offset);
    if (!exchange_frames(&request)) continue;
    rootcast_bytes page = take_bytes(&request.reply);
    require_valid(&request.reply, page.size == page_size);
    if (accept_reply(&request, version)) append_raw(value, page.data, page.size);
  }
  return request.status;
}

rootcast_status fetch_chunk_hashes(struct call *call, uint64_t version, const struct item *item, struct buffer *hashes) {
  if (item->size < CHUNK_BYTES) return ROOTCAST_OK;
  size_t manifest_size = MANIFEST_HEADER_BYTES + howmany(item->size, CHUNK_BYTES) * HASH_BYTES;
  RETURN_IF_ERROR(fetch_value_page(call, version, item, MANIFEST_OFFSET, manifest_size, hashes));
  hashes->size = item->size / CHUNK_BYTES * HASH_BYTES;
  memmove(hashes->data, hashes->data + MANIFEST_HEADER_BYTES, hashes->size);
  return ROOTCAST_OK;
}

rootcast_status fetch_value_suffix(struct call *call, struct items *items, const struct item *item, size_t start) {
  struct buffer *value = &items->partial_value;
  reserve_capacity(value, item->size - start + 1 + item->entry.key.size + 1); // for place_key
  for (size_t offset; (offset = start + value->size) < item->size;) {
    RETURN_IF_ERROR(renew_pin(call, items));
    size_t page_size = MIN(item->size - offset, VALUE_PAGE_BYTES);
    RETURN_IF_ERROR(fetch_value_page(call, items->snapshot.version, item, offset, page_size, value));
  }
  return ROOTCAST_OK;
}

static bool is_fetched(const struct item *item) { return item->entry.value.size == item->size; }

static void replace_entry(struct item *item, rootcast_entry fetched) {
  free_entry(item->entry);
  item->entry = fetched;
}

// Makes one attempt to fetch the next values, which together have at most the size of one page.
static void exchange_value_batch(struct request *request, struct items *items) {
  struct item *batch[MAX_BATCH_VALUES];
  size_t value_count = 0, value_bytes = 0;
  for (size_t index = items->fetched_count; index < items->count && value_count < MAX_BATCH_VALUES; index++) {
    struct item *item = &items->elements[index];
    if (is_fetched(item)) continue;
    if (value_bytes + item->size > VALUE_PAGE_BYTES) break;
    value_bytes += item->size;
    append_value_request(request, value_count, items->snapshot.version, item, 0);
    batch[value_count++] = item;
  }
  reserve_capacity(&request->connection->input, value_bytes);
  if (!send_frame(request)) return;
  for (size_t pending_count = value_count; pending_count > 0; pending_count--) {
    await_reply(request, NEVER);
    if (request->status != ROOTCAST_OK) {
      if (pending_count > 1) request->connection->is_reusable = false; // the next request would get the other replies
      return;
    }
    struct item *item = batch[request->reply_index];
    rootcast_bytes value = take_bytes(&request->reply);
    require_valid(&request->reply, value.size == item->size && !is_fetched(item));
    if (!accept_reply(request, items->snapshot.version)) {
      request->connection->is_reusable = false;
      return;
    }
    replace_entry(item, copy_entry(item->entry.key, value, item->entry.modified_version));
  }
}

rootcast_status fetch_chunked_values(struct call *call, struct items *items) {
  for (struct buffer *value = &items->partial_value; items->fetched_count < items->count; items->fetched_count++) {
    struct item *item = &items->elements[items->fetched_count];
    if (is_fetched(item)) continue;
    if (item->size > VALUE_PAGE_BYTES) {
      RETURN_IF_ERROR(fetch_value_suffix(call, items, item, 0));
      replace_entry(item, place_key(value->data, value->size, item->entry.key, item->entry.modified_version));
      *value = (struct buffer){0};
      continue;
    }
    RETURN_IF_ERROR(renew_pin(call, items));
    struct request request = {.call = call};
    // A failed attempt has left a value unfetched, so no batch is empty.
    while (start_attempt(&request)) exchange_value_batch(&request, items);
    RETURN_IF_ERROR(request.status);
  }
  return ROOTCAST_OK;
}

rootcast_status start_read(struct call *call, rootcast_session *session, const rootcast_options *options,
                           rootcast_result *result) {
  if (result) *result = (rootcast_result){0};
  RETURN_IF_ERROR(start_call(call, session, options));
  REQUIRE_POINTER(result);
  return ROOTCAST_OK;
}

bool should_restart(struct call *call, rootcast_status status, struct items *items) {
  if (status != ROOTCAST_SNAPSHOT_EXPIRED || call->options.freshness == ROOTCAST_EXACT) return false;
  free_items(items);
  record_failure(call, set_error(ROOTCAST_NOT_FRESH, "each snapshot expired during the read: %s", last_error.message));
  sleep_before_retry(call, &call->restart_backoff);
  return true;
}

rootcast_status finish_read(struct call *call, struct freshness freshness, rootcast_status status, struct items *items,
                            rootcast_result *result) {
  if (status == ROOTCAST_OK) {
    if (freshness.mode == MODE_LATEST || (freshness.mode != MODE_EXACT && call->options.token.store != 0))
      call->session->is_established = true;
    result->snapshot = items->snapshot;
    result->entry_count = items->count;
    result->entries = resize_memory(NULL, items->count * sizeof *result->entries);
    for (size_t index = 0; index < items->count; index++) result->entries[index] = items->elements[index].entry;
    items->count = 0;
  } else if (rootcast_is_retryable(status) && status != ROOTCAST_NOT_FRESH) {
    extend_error("; the read requires %sversion %" PRIu64 ", and a broker last reported version %" PRIu64,
                 freshness.mode == MODE_LATEST ? "the latest version, at least " : "", freshness.version, call->broker_version);
  }
  free_items(items);
  return status;
}
