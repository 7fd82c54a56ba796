#include "client/object_connection.hpp"

#include <fmt/format.h>

#include "os/system.hpp"

namespace lifeline::detail {
namespace {

/// After this much silence, and then at this interval, the client rereads the job directory.
constexpr Duration directory_interval = std::chrono::milliseconds(50);

/// The members of a superseded run may answer a client, and yet hold its calls.
constexpr Duration stalled_call_interval = std::chrono::seconds(1);

/// A read of the job directory delays the replies and the timeouts by at most this time.
constexpr Duration directory_read_timeout = std::chrono::seconds(1);

/// R204: the members release the replies that they hold only after the result is stored.
constexpr Duration last_reply_timeout = std::chrono::seconds(2);

}  // namespace

ObjectConnection::ObjectConnection(JobLocation location, Duration timeout, bool is_monitor)
    : location_(std::move(location)),
      timeout_(timeout),
      session_(*this, is_monitor, generate_nonce(), timeout) {
  io_context_.get_executor().on_work_started();
  session_.add_contacts(location_.seeds);
  if (location_.token) {
    connect_to_job(*location_.token, location_.fingerprints.job_id);
  }
  read_directory(std::max(timeout, directory_read_timeout));
}

void ObjectConnection::connect_to_job(const std::string& token, JobId job_id) {
  token_ = token;
  transport_ = std::make_unique<Transport>(
      io_context_, TransportOptions{.token = token, .job_id = job_id},
      TransportCallbacks{
          .on_message = [this](const Address& source, BytesView bytes) { on_message(source, bytes); },
          .on_connection_lost = [this](const Address& address) { on_failure(address, "connection lost"); },
          .on_connection_refused =
              [this](const Address& address) { on_failure(address, "connection refused"); },
          .on_authentication_failure =
              [this](const Address& address, const std::string& cause) {
                on_authentication_failure(address, cause);
              },
          .on_other_job = [this](const Address& address) { on_failure(address, other_job_cause); },
          .on_unreachable = [this](const Address& address,
                                   const std::string& cause) { on_failure(address, cause); }});
}

JobLocation ObjectConnection::get_current_location() const {
  JobLocation location = location_;
  if (!location.seeds.empty() && session_.has_reached_job()) {
    std::ranges::copy_if(
        session_.get_contacts(), std::back_inserter(location.seeds),
        [this](const Address& address) { return std::ranges::count(location_.seeds, address) == 0; });
    location.fingerprints.job_id = transport_->get_job_id();
  }
  return location;
}

void ObjectConnection::on_message(const Address& source, BytesView message) {
  transport_->adopt_job_id(source);
  session_.on_message(source, message);
}

void ObjectConnection::on_failure(const Address& address, std::string_view cause) {
  last_failure_ = fmt::format("{}: {}", address, cause);
  session_.on_connection_failure(address);
}

/// Without a directory the token cannot change, so there is no reason to wait once all seeds have rejected
/// it.
void ObjectConnection::on_authentication_failure(const Address& address, const std::string& cause) {
  on_failure(address, cause);
  if (!location_.directory && std::ranges::count(location_.seeds, address) > 0) {
    rejecting_seeds_.insert(address);
    if (std::ranges::all_of(location_.seeds,
                            [this](const Address& seed) { return rejecting_seeds_.contains(seed); }) &&
        !session_.has_reached_job()) {
      fail_calls(last_failure_);
    }
  }
}

Time ObjectConnection::get_time() const {
  return get_monotonic_time();
}

void ObjectConnection::send(const Address& address, Bytes message, Lane lane) {
  if (transport_) {
    transport_->send(address, std::move(message), lane);
  }
}

void ObjectConnection::read_directory(Duration timeout) {
  if (!directory_follower_) {
    return;
  }
  const std::optional<DirectoryState> read_state = directory_follower_->read_state_within(timeout);
  if (!read_state) {
    last_failure_ = directory_follower_->get_error();
    return;
  }
  const DirectoryState& state = *read_state;
  if (directory_follower_->is_unverified_copy()) {
    last_failure_ = "no member writes to the job directory, which seems to be a copy";
  }
  end_text_.reset();
  result_time_ = state.result ? std::min(result_time_, get_time()) : never;
  if (state.result) {
    end_text_ = fmt::format("its state is {}", get_state_name(state.result->state));
    if (!session_.has_reached_job() || get_time() >= result_time_ + last_reply_timeout) {
      session_.fail_calls(CallStatus::job_ended, *end_text_);
    }
  } else if (state.run_end && state.run_end->kind != RunEndKind::restarting) {
    // The calls continue in the next run, if that starts within the timeout.
    end_text_ = fmt::format("it is suspended: {}", state.run_end->cause);
  } else if (state.contacts) {
    session_.add_contacts(state.contacts->addresses);
    session_.on_listed_run(state.run_number);
  }
  if (const auto options = directory_follower_->find_new_credentials(
          token_, transport_ ? transport_->get_job_id() : JobId{})) {
    connect_to_job(options->token, options->job_id);
  }
}

void ObjectConnection::submit_call(CallPointer call) {
  if (std::exchange(is_idle_, false)) {
    busy_start_time_ = get_time();
  }
  if (session_.has_job_ended()) {
    poll_directory(get_time());
  }
  session_.submit_call(std::move(call));
}

void ObjectConnection::poll_directory(Time now) {
  if (now >= directory_time_ + directory_interval) {
    directory_time_ = now;
    session_.add_contacts(location_.seeds);  // The addresses of other members may have displaced them.
    try {
      read_directory(directory_read_timeout);
    } catch (const std::runtime_error& error) {
      fail_calls(error.what());
    }
  }
}

// While members answer, only they can end the calls, so neither the job's state nor an error counts.
void ObjectConnection::add_listed_contacts() {
  session_.add_contacts(location_.seeds);
  try {
    if (const auto state = directory_follower_
                               ? directory_follower_->read_state_within(directory_read_timeout)
                               : std::nullopt;
        state && state->contacts) {
      session_.add_contacts(state->contacts->addresses);
    }
  } catch (const std::runtime_error& error) {
    last_failure_ = error.what();
  }
}

void ObjectConnection::check_silence(Time now) {
  session_.discount_pause(timeout_);
  session_.fail_unreachable_calls(timeout_);
  const Time silence_start = session_.get_silence_start();
  is_idle_ = session_.is_idle();
  if (const std::uint64_t count = session_.get_result_count();
      std::exchange(result_count_, count) != count || is_idle_) {
    progress_time_ = now;
  } else if (!session_.is_monitor() &&
             now >= std::max({progress_time_, directory_time_, busy_start_time_}) + stalled_call_interval) {
    progress_time_ = now;
    add_listed_contacts();
  }
  if (silence_start == never || is_idle_) {
    return;
  }
  if (now >= silence_start + directory_interval) {
    poll_directory(now);
  }
  if (now >= std::max(silence_start, busy_start_time_) + timeout_) {
    session_.fail_calls(end_text_ ? CallStatus::job_ended : CallStatus::unreachable,
                        end_text_.value_or(last_failure_));
  }
  is_idle_ = session_.is_idle();
}

void ObjectConnection::run_handlers(bool should_wait) {
  const Time wake_time = session_.poll();
  if (transport_) {
    transport_->flush();
  }
  if (should_wait) {
    io_context_.run_one_until(to_time_point(wake_time));
  } else {
    io_context_.poll();
  }
  check_silence(get_time());
}

}  // namespace lifeline::detail
