#pragma once

#include "node/search_agreement.hpp"

namespace lifeline::detail {

/// Returns the agreement of this process. From the first call on, verify_search_fingerprint() waits for it.
SearchAgreement& require_search_agreement();

/// If this thread is inside `make_search`, adds the contents of a file that it has opened for reading to the
/// search's fingerprint.
void record_opened_file(int descriptor) noexcept;

}  // namespace lifeline::detail
