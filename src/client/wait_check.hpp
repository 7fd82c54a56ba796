#pragma once

namespace lifeline::detail {

/// Makes every Client of the process call `check` about every 50 ms while its caller waits for a result. If
/// it returns true, the pending operations fail, with an unknown effect. `check` must not use a Client.
void set_wait_check(bool (*check)());

}  // namespace lifeline::detail
