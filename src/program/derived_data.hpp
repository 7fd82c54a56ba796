#pragma once

#include <string_view>

#include "node/search_agreement.hpp"

namespace lifeline::detail {

/// Returns the agreement of this process. From the first call on, verify_search_fingerprint() waits for it.
SearchAgreement& require_search_agreement();

/// If this thread is inside `make_search`, these add what it has read to the search's fingerprint.
void record_opened_file(const char* path, int descriptor) noexcept;
void record_environment_variable(std::string_view name, std::string_view value) noexcept;

}  // namespace lifeline::detail
