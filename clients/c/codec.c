// The encoding of fields, as in internal/model/wire/codec.go.
#include "internal.h"

// A NULL string gets a size, so that check_bytes refuses it and no call takes it for an empty value.
rootcast_bytes rootcast_wrap_string(const char *text) { return (rootcast_bytes){text, text ? strlen(text) : 1}; }

int compare_bytes(rootcast_bytes left, rootcast_bytes right) {
  size_t common_size = MIN(left.size, right.size);
  int order = common_size > 0 ? memcmp(left.data, right.data, common_size) : 0;
  return order != 0 ? order : (left.size > right.size) - (left.size < right.size);
}

void reserve_capacity(struct buffer *buffer, size_t capacity) {
  if (capacity <= buffer->capacity) return;
  buffer->capacity = MAX(capacity, 2 * buffer->capacity + 256);
  buffer->data = resize_memory(buffer->data, buffer->capacity);
}

void append_raw(struct buffer *buffer, const void *data, size_t size) {
  if (size == 0) return;
  reserve_capacity(buffer, buffer->size + size);
  memcpy(buffer->data + buffer->size, data, size);
  buffer->size += size;
}

void append_uint(struct buffer *buffer, uint64_t value) {
  reserve_capacity(buffer, buffer->size + 10);
  for (; value >= 0x80; value >>= 7) buffer->data[buffer->size++] = (char)(value | 0x80);
  buffer->data[buffer->size++] = (char)value;
}

void append_int(struct buffer *buffer, int64_t value) {
  uint64_t doubled = (uint64_t)value << 1;
  append_uint(buffer, value < 0 ? ~doubled : doubled);
}

void append_bytes(struct buffer *buffer, rootcast_bytes bytes) {
  append_uint(buffer, bytes.size);
  append_raw(buffer, bytes.data, bytes.size);
}

void require_valid(struct decoder *decoder, bool is_valid) {
  if (!is_valid) *decoder = (struct decoder){.rest = {"", 0}, .has_failed = true};
}

rootcast_bytes take_raw(struct decoder *decoder, uint64_t size) {
  require_valid(decoder, size <= decoder->rest.size);
  rootcast_bytes taken = {decoder->rest.data, MIN(size, decoder->rest.size)};
  decoder->rest.data += taken.size;
  decoder->rest.size -= taken.size;
  return taken;
}

uint64_t take_uint(struct decoder *decoder) {
  uint64_t value = 0;
  for (int shift = 0; shift < 64 && decoder->rest.size > 0; shift += 7) {
    unsigned char byte = *take_raw(decoder, 1).data;
    value |= (uint64_t)(byte & 0x7f) << shift;
    if (byte < 0x80) return value;
  }
  require_valid(decoder, false);
  return 0;
}

int64_t take_int(struct decoder *decoder) {
  uint64_t zigzag = take_uint(decoder);
  return (int64_t)(zigzag >> 1) ^ -(int64_t)(zigzag & 1);
}

rootcast_bytes take_bytes(struct decoder *decoder) { return take_raw(decoder, take_uint(decoder)); }
