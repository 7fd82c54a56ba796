#include "balancer/final_incumbent.hpp"

#include "wire/user_code.hpp"

namespace lifeline::detail {

FinalIncumbent::FinalIncumbent(MemberContext& context, Replication& replication, ObjectService& objects,
                               std::shared_ptr<const ProgressReporter> reporter)
    : context_(context),
      replication_(replication),
      objects_(objects),
      reporter_(std::move(reporter)),
      strand_(context.get_environment().get_executor()) {}

void FinalIncumbent::resume_proposals() {
  objects_.get_home().set_holding_proposals(false);
  reads_.clear();
}

std::optional<SharedBytes> FinalIncumbent::poll_home_record() {
  SharedBytes home_record;
  if (!accepts_proposals()) {
    return home_record;
  }
  objects_.get_home().set_holding_proposals(true);
  bool is_complete = true;
  for (const Primary* primary : replication_.get_primaries(ShardKind::objects)) {
    ObjectMachine& machine = get_object_machine(*primary);
    auto& [record, ticket] = reads_[primary->get_config().id];
    if (!record) {
      const auto state = std::make_shared<Bytes>();
      machine.read_store(0, [state](const ObjectStore& store) {
        if (const std::optional<StoredObject> object = store.find_incumbent()) {
          *state = object->state;
        }
      });
      record = state;
      ticket = machine.find_strand()->get_last_ticket();
    }
    if (!machine.has_finished(ticket)) {
      is_complete = false;
    } else if (!record->empty()) {
      home_record = SharedBytes(*record);
    }
  }
  return is_complete ? std::optional(home_record) : std::nullopt;
}

std::optional<SharedBytes> FinalIncumbent::poll_result_part(const SharedBytes& record) {
  if (record.empty()) {
    return record;
  }
  strand_.run_completions();
  if (!conversion_ || conversion_->record != record) {
    conversion_ = std::make_shared<Conversion>(Conversion{record});
    strand_.post_operation([conversion = conversion_, reporter = reporter_] {
      try {
        const UserCodeScope scope;
        conversion->result =
            SharedBytes(reporter->abridge_results({}, conversion->record.get_view(), SIZE_MAX));
      } catch (...) {
        conversion->error = std::current_exception();
      }
    });
  }
  if (!strand_.has_finished(strand_.get_last_ticket())) {
    return std::nullopt;
  }
  if (conversion_->error) {
    std::rethrow_exception(conversion_->error);
  }
  return conversion_->result;
}

}  // namespace lifeline::detail
