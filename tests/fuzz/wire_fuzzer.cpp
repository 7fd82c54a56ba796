#include "wire_properties.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const lifeline::detail::BytesView input(reinterpret_cast<const char*>(data), size);
  lifeline::detail::check_frame_decoder(input);
  lifeline::detail::check_record_reader(input);
  lifeline::detail::check_codec(input);
  return 0;
}
