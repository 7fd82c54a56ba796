// UTS with random work stealing over MPI, one thread per rank and no fault tolerance. A victim polls for
// requests between slices and gives half of its stack. Termination detection is the four-counter method.
#include <mpi.h>

#include <array>
#include <random>
#include <vector>

#include "peer_support.hpp"

namespace {

constexpr int request_tag = 0;
constexpr int reply_tag = 1;

bool test_request(MPI_Request& request) {
  int is_complete = 0;
  MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
  return is_complete != 0;
}

class Rank {
 public:
  explicit Rank(const peers::Options& options) : search_(options) {
    MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count_);
    random_generator_.seed(rank_ + 1);
  }

  void search_tree() {
    MPI_Barrier(MPI_COMM_WORLD);
    const peers::ResultPrinter printer;
    if (rank_ == 0) {
      stack_ = search_.visit_root(statistics_);
    }
    while (stack_.get_size() > 0 || !detect_termination()) {
      search_.run_slice(stack_, statistics_);
      if (stack_.get_size() == 0 && !awaits_reply_ && rank_count_ > 1) {
        send_request();
      }
      receive_messages();
    }
    drain_requests();
    const std::array<std::uint64_t, 2> sums = {statistics_.task_count, statistics_.checksum};
    std::array<std::uint64_t, 2> totals{};
    MPI_Reduce(sums.data(), totals.data(), 2, MPI_UINT64_T, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank_ == 0) {
      printer.print_result({.task_count = totals[0], .checksum = totals[1]});
    }
  }

 private:
  /// The numbers of nonempty replies that were sent and received.
  using TransferCounts = std::array<std::uint64_t, 2>;

  void send_request() {
    const int offset = std::uniform_int_distribution(1, rank_count_ - 1)(random_generator_);
    MPI_Send(nullptr, 0, MPI_BYTE, (rank_ + offset) % rank_count_, request_tag, MPI_COMM_WORLD);
    awaits_reply_ = true;
  }

  void send_reply(int thief) {
    const uts::FrameStack half = stack_.split_off();
    frames_.clear();
    for (std::size_t index = 0; index < half.get_size(); ++index) {
      frames_.push_back(half.get_frame(index));
    }
    transfer_counts_[0] += frames_.empty() ? 0 : 1;
    MPI_Send(frames_.data(), static_cast<int>(frames_.size() * sizeof(uts::Frame)), MPI_BYTE, thief,
             reply_tag, MPI_COMM_WORLD);
  }

  void receive_messages() {
    int has_message = 0;
    MPI_Status status;
    while (MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &has_message, &status), has_message != 0) {
      int byte_count = 0;
      MPI_Get_count(&status, MPI_BYTE, &byte_count);
      frames_.resize(byte_count / sizeof(uts::Frame));
      MPI_Recv(frames_.data(), byte_count, MPI_BYTE, status.MPI_SOURCE, status.MPI_TAG, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
      if (status.MPI_TAG == request_tag) {
        send_reply(status.MPI_SOURCE);
        continue;
      }
      awaits_reply_ = false;
      transfer_counts_[1] += frames_.empty() ? 0 : 1;
      for (const uts::Frame& frame : frames_) {
        stack_.push_frame(frame);
      }
    }
  }

  /// Only an idle rank contributes to a wave. Two consecutive waves with four equal counts prove termination.
  bool detect_termination() {
    if (wave_request_ == MPI_REQUEST_NULL) {
      wave_input_ = transfer_counts_;
      MPI_Iallreduce(wave_input_.data(), wave_totals_.data(), 2, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD,
                     &wave_request_);
    }
    return test_request(wave_request_) && std::exchange(previous_totals_, wave_totals_) == wave_totals_ &&
           wave_totals_[0] == wave_totals_[1];
  }

  void drain_requests() {
    while (awaits_reply_) {
      receive_messages();
    }
    MPI_Request barrier_request = MPI_REQUEST_NULL;
    MPI_Ibarrier(MPI_COMM_WORLD, &barrier_request);
    while (!test_request(barrier_request)) {
      receive_messages();
    }
  }

  peers::TreeSearch search_;
  int rank_ = 0;
  int rank_count_ = 1;
  std::minstd_rand random_generator_;
  uts::FrameStack stack_;
  uts::TreeStatistics statistics_;
  std::vector<uts::Frame> frames_;
  bool awaits_reply_ = false;
  TransferCounts transfer_counts_{};
  TransferCounts wave_input_{};
  TransferCounts wave_totals_{};
  TransferCounts previous_totals_ = {UINT64_MAX, 0};
  MPI_Request wave_request_ = MPI_REQUEST_NULL;
};

}  // namespace

int main(int argc, char** argv) {
  const peers::Options options = peers::parse_options(argc, argv);
  MPI_Init(nullptr, nullptr);
  Rank(options).search_tree();
  MPI_Finalize();
}
