// The property that the snapshot fuzzer and its seeded test share.
#pragma once

#include "lifeline/detail/codec.hpp"
#include "snapshots/snapshot_store.hpp"
#include "storage/record_file.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {

/// The reader refuses `input` with its declared errors, or accepts exactly what the writer produces. As a
/// record of an intact file, `input` survives a round trip, and is refused cleanly unless it is a manifest.
inline void check_snapshot_reader(BytesView input) {
  try {
    const auto [version, records] = decode_record_file(input);
    check_invariant(encode_record_file({records.begin(), records.end()}, version) == input,
                    "an accepted file is canonical");
  } catch (const DecodeError&) {              // NOLINT(bugprone-empty-catch): a declared outcome.
  } catch (const UnsupportedVersionError&) {  // NOLINT(bugprone-empty-catch): a declared outcome.
  }
  const Bytes file = encode_record_file({Bytes(input)});
  check_invariant(decode_record_file(file).records == std::vector{input}, "a record survives a round trip");
  try {
    check_invariant(decode<SnapshotManifest>(input).shards.size() <= input.size(),
                    "a manifest is no larger than its encoding");
  } catch (const DecodeError&) {  // NOLINT(bugprone-empty-catch): a declared outcome.
  }
}

}  // namespace lifeline::detail
