#include "wire/user_code.hpp"

namespace lifeline::detail {

ThreadRole& get_thread_role() {
  constinit thread_local ThreadRole role;
  return role;
}

}  // namespace lifeline::detail
