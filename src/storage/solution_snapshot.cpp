#include "storage/solution_snapshot.hpp"

#include "lifeline/detail/codec.hpp"
#include "replication/replica.hpp"
#include "storage/snapshot_catalog.hpp"
#include "storage/snapshot_files.hpp"
#include "tasks/task_payload.hpp"

namespace lifeline::detail {
namespace {

/// Restores only the SolutionLayout of a task shard.
class LayoutReader final : public ShardMachine {
 public:
  explicit LayoutReader(SolutionLayout& layout) : layout_(&layout) {}

  void restore_piece(BytesView piece) override {
    const auto task_piece = decode<TaskPiece>(piece);
    if (const auto* solutions = std::get_if<SolutionLog::Piece>(&task_piece);
        solutions != nullptr && solutions->header) {
      *layout_ = solutions->header->layout;
    }
  }

  void apply_command(const SplicedBytes& /*command*/, ChannelWriter& /*channels*/) override {}
  void apply_delivery(ShardId /*source*/, BytesView /*payload*/, ChannelWriter& /*channels*/) override {}
  [[nodiscard]] std::unique_ptr<StateCapture> capture_state() const override { return nullptr; }
  [[nodiscard]] ShardSize get_size() const override { return {}; }
  [[nodiscard]] std::uint64_t get_content_bytes() const override { return 0; }

 private:
  SolutionLayout* layout_;
};

}  // namespace

WrittenSolutions read_saved_solutions(const JobDirectory& directory, SnapshotName snapshot) {
  SolutionLayout layout;
  if (const auto reader =
          SnapshotReader::open_snapshot(SnapshotCatalog(directory).get_snapshot_path(snapshot))) {
    Replica replica(std::make_unique<LayoutReader>(layout));
    reader->read_shard(root_shard, [&replica](const Bytes& piece) { replica.restore_piece(piece); });
  }
  return layout.describe_file();
}

}  // namespace lifeline::detail
