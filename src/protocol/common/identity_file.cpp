#include "protocol/common/identity_file.h"

#include "protocol/common/message_file.h"
#include "storage/protobuf.h"

namespace throng {
namespace {

constexpr const char* kIdentityFileName = "identity";
constexpr Duration kIdentityRetryInterval = std::chrono::seconds(5);

}  // namespace

wire::Identity read_identity(FileSystem& file_system, const std::filesystem::path& data_directory) {
  wire::Identity identity;
  read_message_file(file_system, data_directory / kIdentityFileName,
                    [&](ByteSpan bytes) { identity = parse_message<wire::Identity>(bytes); });
  return identity;
}

IdentityFile::IdentityFile(Environment& environment, std::filesystem::path data_directory)
    : file_system_(environment.get_file_system()),
      data_directory_(std::move(data_directory)),
      identity_(read_identity(file_system_, data_directory_)),
      retries_(environment, kIdentityRetryInterval, [this] { write_file(); }),
      scheduler_(environment) {}

void IdentityFile::set_identity(wire::Identity identity) {
  if (identity.cluster_id() == 0 || identity.SerializeAsString() == identity_.SerializeAsString()) return;
  identity_ = std::move(identity);
  write_file();
}

void IdentityFile::write_file() {
  if (identity_.cluster_id() == 0) return;
  scheduler_.run_task(
      Executor::kDisk,
      [&file_system = file_system_, path = data_directory_ / kIdentityFileName,
       bytes = encode_message_file(identity_)] {
        file_system.replace_file(path, bytes);
        return true;
      },
      [this](const TaskResult<bool>& result) {
        if (!result.value) retries_.request_call();
      });
}

}  // namespace throng
