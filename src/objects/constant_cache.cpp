#include "objects/constant_cache.hpp"

#include <utility>

namespace lifeline::detail {

ConstantCache::ConstantCache(MemberContext& context, Messenger& messenger, CallRouter& router,
                             ValueService& values)
    : context_(context), messenger_(messenger), router_(router), values_(values) {
  messenger.register_handler(this, &ConstantCache::on_request);
  messenger.register_handler(this, &ConstantCache::on_reply);
}

void ConstantCache::on_view(NodeId parent) {
  if (std::exchange(phase_index_, context_.get_view().phase.index) != context_.get_view().phase.index) {
    cancel_calls();
    std::erase_if(chunks_,
                  [this](const auto& entry) { return entry.second.last_phase_index + 2 < phase_index_; });
  }
  if (std::exchange(parent_, parent) != parent) {
    for (auto& [key, fetch] : fetches_) {
      fetch.retry_time = {};
      fetch.offered_chunk.reset();
    }
  }
}

void ConstantCache::cancel_calls() {
  for (const auto& [key, fetch] : std::exchange(fetches_, {})) {
    for (const CallPointer& call : fetch.calls) {
      complete_call(*call, CallStatus::cancelled);
    }
  }
}

void ConstantCache::read_chunk(CallPointer call) {
  const ObjectKey key = call->key;
  fetches_[key].calls.push_back(std::move(call));
  complete_if_cached(key);
}

void ConstantCache::on_request(const Sender& sender, const ChunkRequest& request) {
  if (request.key.address.id_high != 0) {
    fetches_[request.key].children.insert(sender.id);
    complete_if_cached(request.key);
  }
}

void ConstantCache::on_reply(const Sender& sender, const ChunkReply& reply) {
  if (!reply.chunk && reply.phase_index == phase_index_) {
    complete_fetch(reply.key, std::nullopt);
  } else if (const auto fetch = fetches_.find(reply.key);
             reply.chunk && sender.id == parent_ && fetch != fetches_.end()) {
    fetch->second.offered_chunk = values_.get_store().open_value(*reply.chunk);
  }
}

void ConstantCache::complete_if_cached(const ObjectKey& key) {
  if (const auto chunk = chunks_.find(key); chunk != chunks_.end()) {
    complete_fetch(key, chunk->second.value);
  }
}

void ConstantCache::complete_fetch(const ObjectKey& key, const std::optional<Value>& chunk) {
  const auto entry = fetches_.extract(key);
  if (entry.empty()) {
    return;
  }
  const std::optional<SharedBytes> bytes = chunk ? chunk->find_bytes() : std::nullopt;
  if (chunk) {
    chunks_[key] = {.value = *chunk, .last_phase_index = phase_index_};
  }
  for (const CallPointer& call : entry.mapped().calls) {
    complete_call(*call, bytes ? CallStatus::ok : CallStatus::not_found, bytes ? bytes->get_view() : "");
  }
  for (const NodeId child : entry.mapped().children) {
    messenger_.send(child, ChunkReply{.key = key,
                                      .phase_index = phase_index_,
                                      .chunk = chunk ? std::optional(chunk->get_handle()) : std::nullopt});
  }
}

void ConstantCache::poll() {
  for (auto entry = fetches_.begin(); entry != fetches_.end();) {
    auto& [key, fetch] = *entry++;  // A complete fetch is erased.
    poll_fetch(key, fetch);
  }
}

void ConstantCache::poll_fetch(const ObjectKey& key, Fetch& fetch) {
  if (fetch.offered_chunk) {
    if (values_.poll_download(*fetch.offered_chunk, {parent_})) {
      complete_fetch(key, fetch.offered_chunk);
    }
  } else if (fetch.is_at_home || !context_.is_due(fetch.retry_time)) {
    return;
  } else if (parent_ != NodeId::none) {
    messenger_.send(parent_, ChunkRequest{.key = key});
    fetch.retry_time = context_.schedule_after(context_.get_settings().lease / 2);
  } else {
    fetch.is_at_home = true;
    CallPointer call = make_call(key, 0, Opcode::read_constant);
    call->on_done = [this](Call& read) {
      if (read.status == CallStatus::ok) {
        complete_fetch(read.key, values_.get_store().add_value(SharedBytes(std::move(read.result))));
      } else if (read.status != CallStatus::cancelled) {
        complete_fetch(read.key, std::nullopt);
      }
    };
    router_.submit_call(std::move(call));
  }
}

}  // namespace lifeline::detail
