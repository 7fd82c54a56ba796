#include "snapshot_properties.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace lifeline::detail;
  const BytesView input(reinterpret_cast<const char*>(data), size);
  check_snapshot_reader(input);
  // A fuzzer cannot guess the header's checksum, so the input also runs behind a valid header.
  check_snapshot_reader(RecordEncoder().encode_header() + Bytes(input));
  return 0;
}
