#include "cli/transfer_commands.h"

#include "cli/cluster_options.h"
#include "cli/progress.h"
#include "runtime/local/persistent_cluster.h"
#include "runtime/transfer/run_download.h"
#include "runtime/transfer/run_upload.h"

namespace throng {
namespace {

struct TransferArguments {
  std::string run_url;
  std::string run_directory;
  std::string cluster_url;
  std::string cluster_directory;
  RunLabels labels;
};

TransferObserver make_transfer_observer() {
  return [line = std::make_shared<StatusLine>()](Tick copied_tick_count, Tick tick_count) {
    if (const bool is_last = copied_tick_count == tick_count; is_last || line->is_due())
      line->print_text(fmt::format("copied and verified {} of {} ticks", copied_tick_count, tick_count),
                       is_last);
  };
}

void execute_upload(const TransferArguments& arguments) {
  if (arguments.cluster_directory.empty() == arguments.cluster_url.empty())
    throw InputError("expected either --dir DIR or --cluster URL");
  ClusterClient client(arguments.cluster_url.empty() ? get_running_cluster_url(arguments.cluster_directory)
                                                     : arguments.cluster_url);
  const RunId run = upload_run(arguments.run_directory, client, arguments.labels, make_transfer_observer());
  fmt::print("{}\n", client.get_run_url(run));
}

}  // namespace

void add_transfer_commands(CLI::App& cluster) {
  const auto arguments = std::make_shared<TransferArguments>();
  CLI::App& download = *cluster.add_subcommand(
      "download", "Copy a run that has ended to a run directory; repeat it to continue");
  download.add_option("RUN", arguments->run_url, "The run's URL")->required();
  download.add_option("--output", arguments->run_directory, "The run directory")->required();
  download.callback(
      [arguments] { download_run(arguments->run_url, arguments->run_directory, make_transfer_observer()); });

  CLI::App& upload = *cluster.add_subcommand(
      "upload", "List a run directory on a cluster, and print its URL; repeat it to continue");
  upload.add_option("DIR", arguments->run_directory, "The run directory")->required();
  upload.add_option("--dir", arguments->cluster_directory, "A local cluster's directory");
  upload.add_option("--cluster", arguments->cluster_url, "Any cluster's URL, instead of --dir");
  add_label_options(upload, arguments->labels);
  upload.callback([arguments] { execute_upload(*arguments); });
}

}  // namespace throng
