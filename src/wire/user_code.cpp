#include "wire/user_code.hpp"

#include "wire/floating_point_environment.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

bool& get_network_thread_flag() {
  constinit thread_local bool flag = false;
  return flag;
}

}  // namespace

void mark_network_thread() {
  mark_runtime_thread();
  get_network_thread_flag() = true;
}

void unmark_network_thread() {
  get_thread_role() = {};
  get_network_thread_flag() = false;
}

bool is_network_thread() {
  return get_network_thread_flag();
}

UserCodeScope::UserCodeScope() {
  check_invariant(!is_network_thread(), "the network thread runs no user code");
  get_thread_role().is_user_code = true;
  adopt_floating_point_environment();
}

ThreadRole& get_thread_role() {
  constinit thread_local ThreadRole role;
  return role;
}

}  // namespace lifeline::detail
