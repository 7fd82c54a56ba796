#pragma once

#include "node/search_agreement.hpp"

namespace lifeline::detail {

/// Returns the agreement of this process. From the first call on, verify_search_fingerprint() waits for it.
SearchAgreement& require_search_agreement();

}  // namespace lifeline::detail
