#pragma once

#include <google/protobuf/message_lite.h>

#include "base/bytes.h"

namespace throng {

inline Bytes serialize_message(const google::protobuf::MessageLite& message) {
  Bytes bytes(message.ByteSizeLong());
  message.SerializeWithCachedSizesToArray(bytes.data());
  return bytes;
}

/// Throws CorruptDataError.
template <typename Proto>
Proto parse_message(ByteSpan bytes) {
  Proto message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw CorruptDataError("malformed {} of {} bytes", message.GetTypeName(), bytes.size());
  }
  return message;
}

}  // namespace throng
