# Everything that building lifeline and a search program needs, for users without root:
#   conda env create --file environment.yml && conda activate lifeline
name: lifeline
channels:
  - conda-forge
  - nodefaults
dependencies:
  - cxx-compiler
  - cmake>=3.25
  - ninja
  - make
  - asio
  - cli11
  - fmt
  - libboost-headers>=1.81
  - libhwy
  - libopenssl-static
  - nlohmann_json
  - openssl>=3
  - spdlog
  - xxhash
