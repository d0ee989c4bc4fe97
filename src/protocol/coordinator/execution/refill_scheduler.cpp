#include "protocol/coordinator/execution/refill_scheduler.h"

#include <spdlog/spdlog.h>

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRefillTimeout = 5min;
constexpr Duration kRetryDelay = 10s;
/// A pending audit may find the lost records, but requests for audits may also never end.
constexpr Duration kMaxAuditWait = 10s;
/// While the run goes on, one node in this many refills.
constexpr size_t kNodesPerRefill = 4;
/// Each refill asks every node for digests.
constexpr size_t kMaxRefillCount = 32;
/// A refill also decodes the neighbours, and steps the entities at the borders twice.
constexpr double kRefillCostFactor = 3;

}  // namespace

RefillScheduler::RefillScheduler(Environment& environment, const NodeClient& node_client, RunArchive& archive,
                                 std::shared_ptr<const Model> model)
    : environment_(environment),
      node_client_(node_client),
      archive_(archive),
      model_(std::move(model)),
      scheduler_(environment) {}

std::vector<RefillBlock> RefillScheduler::list_blocks() const {
  const Audit& audit = archive_.get_repairer().get_audit();
  return list_refill_blocks(audit.lost_ticks, audit.retention);
}

bool RefillScheduler::is_effective() const {
  const size_t node_count = node_client_.get_membership().list_placement_nodes().size();
  const std::vector<RefillBlock> blocks = list_blocks();
  const size_t refill_count = std::min({node_count, kMaxRefillCount, blocks.size()});
  // Refilled records count for the forks too, whereas each fork would need a generation of its own.
  const size_t run_count = 1 + (blocks.empty() ? 0 : archive_.count_sharing_forks(blocks[0].ticks.last_tick));
  // Under retention, a refill computes all regions on one node.
  return archive_.get_committer().get_retention().interval_ticks == 0 && !has_failed_ &&
         kRefillCostFactor * lost_fraction_ * static_cast<double>(node_count) <
             static_cast<double>(refill_count * run_count);
}

void RefillScheduler::cancel_needless_round() {
  if (refilling_nodes_.empty() || !archive_.get_repairer().get_audit().lost_ticks.empty()) return;
  spdlog::info("the lost records of run {:016x} need no further refill", archive_.get_run());
  is_cancelled_ = true;
  wire::Envelope envelope;
  envelope.set_cancel_refills_run(archive_.get_run());
  for (const NodeId node : std::exchange(refilling_nodes_, {})) {
    if (node_client_.get_membership().find_member(node) != nullptr)
      node_client_.send_envelope(node, Channel::kBulk, envelope);
  }
}

void RefillScheduler::start_round(Tick tick_count, bool is_urgent) {
  cancel_needless_round();
  const Repairer& repairer = archive_.get_repairer();
  if (is_in_round_ || repairer.get_audit().lost_ticks.empty() ||
      (!repairer.is_current() && repairer.get_loss_duration() < kMaxAuditWait) ||
      repairer.get_audit_number() < min_audit_number_ || scheduler_.get_time() < retry_time_)
    return;
  std::vector<PlannerNode> nodes = node_client_.get_membership().list_placement_nodes();
  std::erase_if(nodes, [&](const PlannerNode& node) { return repairer.is_isolated(node.id); });
  std::vector<RefillBlock> blocks = list_blocks();
  std::erase_if(blocks, [&](const RefillBlock& block) { return block.ticks.last_tick >= tick_count; });
  const size_t max_count = is_urgent ? nodes.size() : (nodes.size() + kNodesPerRefill - 1) / kNodesPerRefill;
  blocks.resize(std::min({blocks.size(), max_count, kMaxRefillCount}));
  if (blocks.empty()) return;
  const std::set<Tick> previous_ticks = std::exchange(refilled_ticks_, {});
  for (const RefillBlock& block : blocks) {
    if (previous_ticks.contains(block.ticks.last_tick))
      return finish_round(fmt::format("ticks {} to {} still have lost records", block.first_stored_tick,
                                      block.ticks.last_tick));
    refilled_ticks_.insert(block.ticks.last_tick);
  }
  RefillInputs inputs{archive_.get_committer().get_shared_history(), repairer.get_shared_catalog(), model_,
                      archive_.get_lineage(), repairer.get_audit().retention.interval_ticks};
  for (const auto& [id, member] : node_client_.get_membership().get_members()) {
    if (member.can_serve_reads() && !repairer.is_isolated(id)) inputs.addresses[id] = member.address;
  }
  is_in_round_ = true;
  scheduler_.run_task(
      Executor::kRead,
      [inputs = std::move(inputs), blocks = std::move(blocks)] {
        std::vector<RefillPlan> plans;
        for (const RefillBlock& block : blocks) plans.push_back(plan_refill(inputs, block));
        return plans;
      },
      [this, nodes = std::move(nodes)](TaskResult<std::vector<RefillPlan>>& plans) {
        plans.error.empty() ? send_requests(plans.value, nodes) : finish_round(plans.error);
      });
}

void RefillScheduler::send_requests(std::vector<RefillPlan>& plans, std::span<const PlannerNode> nodes) {
  const auto error = std::make_shared<std::string>();
  const auto barrier = std::make_shared<CompletionBarrier>([this, error] { finish_round(*error); });
  size_t node_index = environment_.generate_random() % nodes.size();
  lost_fraction_ = std::ranges::max_element(plans, {}, &RefillPlan::lost_fraction)->lost_fraction;
  for (RefillPlan& plan : plans) {
    const NodeId node = nodes[node_index++ % nodes.size()].id;
    spdlog::info("node {} refills run {:016x} from tick {}", node, archive_.get_run(),
                 plan.request.first_tick());
    wire::Envelope envelope;
    *envelope.mutable_refill_request() = std::move(plan.request);
    refilling_nodes_.insert(node);
    barrier->add_operation();
    node_client_.start_call(node, Channel::kBulk, std::move(envelope), nullptr, kRefillTimeout,
                            scheduler_.guard_callback([barrier, error](const Reply& reply) {
                              if (reply.is_failed()) *error = reply.response.error();
                              barrier->finish_operation();
                            }));
  }
  barrier->finish_operation();
}

void RefillScheduler::finish_round(const std::string& error) {
  is_in_round_ = false;
  refilling_nodes_.clear();
  if (std::exchange(is_cancelled_, false)) {
    refilled_ticks_.clear();
    return;
  }
  has_failed_ = !error.empty();
  if (has_failed_) {
    refilled_ticks_.clear();
    spdlog::warn("cannot refill run {:016x}: {}", archive_.get_run(), error);
    retry_time_ = scheduler_.get_time() + kRetryDelay;
  }
  min_audit_number_ = archive_.get_repairer().request_prompt_audit();
}

}  // namespace throng
