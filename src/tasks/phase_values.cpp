#include "tasks/phase_values.hpp"

#include "tasks/task_machine.hpp"

namespace lifeline::detail {
namespace {

/// No further part is appended while this many bytes of the root shard's log are uncommitted.
constexpr std::size_t commit_window_size = 8 * piece_bytes;

void submit_value_command(Primary& root, const ValueCommand& command, Urgency urgency) {
  root.submit_command(encode(Checkpoint{.value_command = command}), urgency);
}

}  // namespace

PhaseValues::PhaseValues(MemberContext& context, Messenger& messenger, FailureDetector& detector,
                         Replication& replication, ValueService& values)
    : context_(context),
      messenger_(messenger),
      detector_(detector),
      replication_(replication),
      values_(values) {
  messenger.register_handler(this, &PhaseValues::on_request);
  messenger.register_handler(this, &PhaseValues::on_reply);
}

void PhaseValues::on_view() {
  const View& view = context_.get_view();
  input_ = values_.get_store().open_value(view.phase.input);
  if (std::exchange(phase_index_, view.phase.index) != view.phase.index) {
    output_.reset();
    commit_.reset();
  }
  if (commit_ && (view.find_member(commit_->requester) == nullptr ||
                  view.find_shard(root_shard)->get_primary() != context_.get_self())) {
    commit_.reset();
  }
}

std::optional<Phase> PhaseValues::find_phase() const {
  const std::optional<SharedBytes> input = input_.find_bytes();
  return input ? std::optional(Phase{.index = phase_index_, .input = *input}) : std::nullopt;
}

std::optional<Phase> PhaseValues::poll_phase() {
  values_.poll_committed_value(
      input_, context_.get_view().phase.is_input_shared ? Audience::all_members : Audience::one_node);
  return find_phase();
}

std::optional<ValueHandle> PhaseValues::poll_output_handle(const SharedBytes& output) {
  if (!output_ || output_->bytes != output) {
    output_ = {.bytes = output, .pending_value = values_.get_store().start_adding(output)};
  }
  const std::optional<Value> value = context_.retry_unless_ready(output_->pending_value());
  if (!value) {
    return std::nullopt;
  }
  ValueHandle handle = value->get_handle();
  if (!handle.id || handle.id == output_->committed_id) {
    return handle;
  }
  const NodeId primary = context_.get_view().find_shard(root_shard)->get_primary();
  detector_.watch_link(primary);  // R4
  if (primary != output_->primary || context_.is_due(output_->retry_time)) {
    messenger_.send(primary, OutputRequest{.phase_index = phase_index_, .id = *handle.id});
    output_->primary = primary;
    output_->retry_time = context_.schedule_after(context_.get_settings().get_retry_interval());
  }
  return std::nullopt;
}

void PhaseValues::on_request(const Sender& sender, const OutputRequest& request) {
  if (request.phase_index == phase_index_ &&
      context_.get_view().find_shard(root_shard)->get_primary() == context_.get_self()) {
    commit_ = {.requester = sender.id, .value = values_.get_store().open_value({.id = request.id})};
  }
}

void PhaseValues::on_reply(const Sender& /*sender*/, const OutputReply& reply) {
  if (output_ && reply.phase_index == phase_index_) {
    output_->committed_id = reply.id;
  }
}

void PhaseValues::poll() {
  if (context_.get_view().phase.is_input_shared) {
    poll_phase();
  }
  Primary* root = replication_.find_serving_primary(root_shard);
  if (root == nullptr) {
    return;
  }
  if (get_task_machine(*root).get_values().has_obsolete_value(make_command())) {
    context_.trace_branch("obsolete_value_released");
    submit_value_command(*root, make_command(), Urgency::deferred);
  }
  if (commit_ && append_parts(*root, *commit_)) {
    const OutputReply reply{.phase_index = phase_index_, .id = commit_->value.get_buffer()->get_id()};
    root->call_after_commit(
        [this, requester = commit_->requester, reply] { messenger_.send(requester, reply); });
    commit_.reset();
  }
}

bool PhaseValues::append_parts(Primary& root, const Commit& commit) {
  values_.poll_download(commit.value, {commit.requester});
  const ValueBuffer& buffer = *commit.value.get_buffer();
  const CommittedValues& committed_values = get_task_machine(root).get_values();
  const Replica& replica = root.get_replica();
  while (!committed_values.has_output(buffer.get_id(), phase_index_)) {
    const std::uint64_t offset = committed_values.get_stored_size(buffer.get_id());
    // An empty part turns the complete input of this phase into its output as well.
    const BytesView bytes = buffer.get_prefix().substr(offset, piece_bytes);
    if ((bytes.empty() && !buffer.is_complete()) ||
        replica.count_bytes_between(replica.get_commit_index(), replica.get_last_index()) >=
            commit_window_size) {
      return false;
    }
    context_.trace_branch("value_part_committed");
    ValueCommand command = make_command();
    command.part = {.id = buffer.get_id(), .phase_index = phase_index_, .offset = offset, .bytes = bytes};
    submit_value_command(root, command, Urgency::immediate);
  }
  return true;
}

ValueCommand PhaseValues::make_command() const {
  return {.phase_index = phase_index_, .input = context_.get_view().phase.input.id};
}

}  // namespace lifeline::detail
