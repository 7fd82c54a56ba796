# Build and installation

## Programs that run on bare nodes

Compute nodes often lack the build packages. Every library but OpenSSL is used header-only, and
`lifeline_link_portable` links OpenSSL and the C++ runtime statically. Debian ships Highway only as a shared object, so
the UTS kernel uses its headers with its own dispatch.

A fully static program was rejected: glibc's `getaddrinfo` loads the node's NSS modules at run time, and they need the
glibc that they were built for. The conda-forge environment pins a glibc 2.28 sysroot instead, for older nodes.

`lifeline::lifeline` links the shared OpenSSL by default. A user's other libraries may load it too, and security updates
then need no relink. For the same reason, and because not every system has `libssl.a`, `LIFELINE_PORTABLE_PROGRAMS` is on
only in the `release` preset.

## What trying conda-forge found

- `libboost-headers` has no CMake package, so the build uses `find_path`.
- `find_path` took Asio, Boost and Highway from `/usr/include`, and the build still succeeded. The compiler's prefix is
  now searched first.
- With the system's `pkg-config` on the path, CMake chose the system's OpenSSL. The environment now has its own.
- fmt 12 has `fmt::join` in `fmt/ranges.h`, and glibc 2.28 has no `sigabbrev_np`.

## Layer order

Per-layer include directories made of symbolic links would let the compiler enforce the order, but diagnostics would
then name paths in the build directory. A script that scans the includes runs with each layer's build instead. It first
allowed only a layer's link dependencies, which rejected `workers` including the interface header of `tasks`. The rule
is now the order of `src/CMakeLists.txt`.

## Asio and ASan

ASan reported a handler allocated by `new` and released by `free`. Asio 1.22 tests a libstdc++ macro for
`aligned_alloc` before including any standard header, so the result depends on each file's include order.
`ASIO_DISABLE_STD_ALIGNED_ALLOC` makes all files agree.

## Compile time

With 509 translation units, CI nears its 20 minutes. A typical file of a layer takes 8 to 17 s, half of which is parsing and instantiation.

| Option, on three files | CPU seconds | Verdict |
|---|---|---|
| Unchanged | 11.8, 15.4, 7.9 | |
| A precompiled header of the standard library and fmt | 11.3, 15.2, 8.8 | No gain |
| fmt as a compiled library | 8.4, 13.3, 8.1 | Not built: under its private name it needs explicit instantiations, which differ between versions of fmt. |
| Both | 6.9, 8.8, 6.0 | The next step if CI exceeds its limit |

The simulation tests took over 10 minutes under TSan on a loaded host, where one neared its timeout. A simulation has one thread, so they now run only under ASan and in the release build.
