name: CI

on:
  push:
    branches: [main]
  pull_request:
  schedule:
    # New advisories appear without any change here.
    - cron: "0 6 * * 1"

permissions:
  contents: read

jobs:
  test:
    runs-on: ubuntu-24.04
    timeout-minutes: 240
    # The tests run as root, and install Debian's packages. This image also pins the toolchain.
    container:
      image: rust:1.95.0-bookworm
      # Some fault tests make cgroups, mounts and network namespaces.
      options: --privileged --shm-size 4g
    steps:
      - uses: actions/checkout@v4
        with:
          # The tests of upgrades build earlier releases from the history.
          fetch-depth: 0
      - run: bash .ci/run

  advisories:
    runs-on: ubuntu-24.04
    container: rust:1.95.0-bookworm
    steps:
      - uses: actions/checkout@v4
      - run: cargo xtask advisories
