// A library for LD_PRELOAD that makes fclose() fail, as on NFS over quota.
#include <cerrno>
#include <cstdio>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fclose(FILE* /*file*/) {
  errno = EDQUOT;
  return EOF;
}
