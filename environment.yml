# Everything that building lifeline and a search program needs, for users without root:
#   conda env create --file environment.yml && conda activate lifeline
name: lifeline
channels:
  - conda-forge
  - nodefaults
dependencies:
  - cxx-compiler
  - binutils
  - cmake>=3.25
  - ninja
  - make
  - sysroot_linux-64=2.28  # The oldest glibc on which the programs run.
  - asio
  - cli11
  - fmt
  - libboost-headers>=1.81
  - libhwy
  - libopenssl-static
  - nlohmann_json
  - openssl>=3
  - pkg-config  # Otherwise the pkg-config of the system leads CMake to the OpenSSL of the system.
  - xxhash
