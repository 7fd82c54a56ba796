// R143: A client sends a batch of 1 MiB or more only with a permit of its home, and the home executes no
// batch on a large shard while the replies in transit fill an eighth of its memory. Without it, the memory of
// a home grows with the number of clients, and they repeat the uploads that its queue drops.
#include "objects/client_transfers.hpp"

#include <algorithm>

#include "object_store/request_stream.hpp"

namespace lifeline::detail {
namespace {

bool may_have_large_reply(ObjectMachine& machine) {
  return machine.get_content_bytes() + machine.find_strand()->get_pending_bytes() >= min_bulk_transfer_size;
}

}  // namespace

bool ClientTransfers::on_request(const Address& client, const ObjectRequest& request) {
  const auto is_of_stream = [&](const Transfer& transfer) {
    return transfer.client == client && transfer.shard_index == request.shard_index;
  };
  if (request.operations.size() >= min_bulk_transfer_size) {
    std::erase_if(permitted_uploads_, is_of_stream);
  }
  const std::uint64_t size = get_announced_size(request);
  // An acknowledgement follows the reply, and so does a further batch unless the client pipelines its calls.
  if (request.lowest_outstanding != 0 || request.kind == ObjectRequest::Kind::in_session || size > 0) {
    std::erase_if(replies_, is_of_stream);
  }
  if (size == 0) {
    return false;
  }
  const Transfer upload{.client = client,
                        .shard_index = request.shard_index,
                        .request_id = request.request_id,
                        .size = size,
                        .expiry_time = context_.get_time() + context_.get_settings().lease};
  if (const auto waiting = std::ranges::find_if(waiting_uploads_, is_of_stream);
      waiting != waiting_uploads_.end()) {
    *waiting = upload;
  } else if (std::ranges::any_of(permitted_uploads_, is_of_stream)) {
    send_permit(upload);
  } else {
    waiting_uploads_.push_back(upload);
  }
  return true;
}

void ClientTransfers::remove_client(const Address& client) {
  for (std::deque<Transfer>* transfers : {&waiting_uploads_, &permitted_uploads_, &replies_}) {
    std::erase_if(*transfers, [&](const Transfer& transfer) { return transfer.client == client; });
  }
}

void ClientTransfers::send_permit(const Transfer& upload) {
  messenger_.reply(Sender{.address = upload.client},
                   ObjectReply{.shard_index = upload.shard_index, .request_id = upload.request_id});
}

std::uint64_t ClientTransfers::sum_transfers(std::deque<Transfer>& transfers) {
  std::erase_if(transfers,
                [this](const Transfer& transfer) { return context_.is_due(transfer.expiry_time); });
  std::uint64_t size = 0;
  for (const Transfer& transfer : transfers) {
    size += transfer.size;
  }
  return size;
}

void ClientTransfers::grant_permits(std::uint64_t queued_size, std::uint64_t max_size) {
  if (sum_transfers(waiting_uploads_) == 0) {
    return;
  }
  for (std::uint64_t size = queued_size + sum_transfers(permitted_uploads_);
       !waiting_uploads_.empty() && size < max_size; waiting_uploads_.pop_front()) {
    context_.trace_branch("upload_permitted");
    Transfer& upload = permitted_uploads_.emplace_back(std::move(waiting_uploads_.front()));
    upload.expiry_time = context_.schedule_after(context_.get_settings().lease);
    size += upload.size;
    send_permit(upload);
  }
}

bool ClientTransfers::must_delay_batch(const Address& client, std::uint32_t shard_index,
                                       ObjectMachine& machine, std::uint64_t max_size) {
  if (const auto pending = executions_.find(shard_index); pending != executions_.end()) {
    if (!machine.has_finished(pending->second.ticket)) {
      return true;
    }
    count_reply(shard_index, pending->second.execution);
  }
  // A client acknowledges a reply only once its pipelined batches are answered.
  const bool is_full = may_have_large_reply(machine) && sum_transfers(replies_) >= max_size &&
                       std::ranges::none_of(replies_, [&](const Transfer& reply) {
                         return reply.client == client && reply.shard_index == shard_index;
                       });
  if (is_full) {
    context_.trace_branch("client_batch_awaits_replies");
  }
  return is_full;
}

void ClientTransfers::add_execution(const Address& client, std::uint32_t shard_index, ObjectMachine& machine,
                                    ObjectMachine::Result<Execution> execution) {
  if (may_have_large_reply(machine)) {
    executions_[shard_index] = {.client = client,
                                .execution = std::move(execution),
                                .ticket = machine.find_strand()->get_last_ticket()};
  }
}

void ClientTransfers::count_reply(std::uint32_t shard_index,
                                  const ObjectMachine::Result<Execution>& execution) {
  const auto pending = executions_.find(shard_index);
  if (pending == executions_.end() || pending->second.execution != execution) {
    return;
  }
  if (const std::optional<ObjectReply>& reply = execution->reply;
      reply && reply->results.size() >= min_bulk_transfer_size) {
    replies_.push_back({.client = std::move(pending->second.client),
                        .shard_index = shard_index,
                        .size = reply->results.size(),
                        .expiry_time = context_.get_time() + context_.get_settings().lease});
  }
  executions_.erase(pending);
}

}  // namespace lifeline::detail
