#pragma once

#include <functional>

#include "proto/run_list.pb.h"
#include "storage/file_system.h"

namespace throng {

/// The checksum of the serialized `message`, and then that. Equal messages give equal bytes.
Bytes encode_message_file(const google::protobuf::MessageLite& message);

/// Passes the serialized message to `parse`, unless the file is missing or damaged. A CorruptDataError of
/// `parse` counts as damage. Throws an error for which is_transient_error holds.
void read_message_file(FileSystem& file_system, const std::filesystem::path& path,
                       const std::function<void(ByteSpan)>& parse);

}  // namespace throng
