# Each job is one script, which you can run yourself.
name: CI

on:
  push:
    branches: [main]
  pull_request:
  workflow_call:

permissions:
  contents: read

jobs:
  test:
    runs-on: ubuntu-24.04
    timeout-minutes: 90
    steps:
      - uses: actions/checkout@v4
      - uses: ./.github/actions/tools
        with:
          packages: iproute2 nftables
      # The tests of home routers make user namespaces, which Ubuntu's runners forbid by default.
      - run: sudo sysctl kernel.apparmor_restrict_unprivileged_userns=0
      - run: sudo apt-get update && sudo apt-get install -y mesa-vulkan-drivers
      - run: scripts/test

  # On a runner with few cores this runs only the cheap scenarios.
  gate:
    runs-on: ubuntu-24.04
    timeout-minutes: 60
    steps:
      - uses: actions/checkout@v4
        with:
          # The gate reads the history of its own records.
          fetch-depth: 0
      - uses: ./.github/actions/tools
      - run: scripts/gate

  package:
    runs-on: ubuntu-24.04
    timeout-minutes: 60
    steps:
      - uses: actions/checkout@v4
      - uses: ./.github/actions/tools
      - run: scripts/package
      - uses: actions/upload-artifact@v4
        with:
          name: linux
          path: dist/*

  platforms:
    runs-on: ubuntu-24.04
    timeout-minutes: 90
    steps:
      - uses: actions/checkout@v4
      - uses: ./.github/actions/tools
        with:
          packages: gcc-mingw-w64-x86-64-win32 nasm wine wine64
      - run: rustup target add x86_64-pc-windows-gnu aarch64-apple-darwin
      - run: scripts/check-platforms --release
      - uses: actions/upload-artifact@v4
        with:
          name: windows
          path: target/x86_64-pc-windows-gnu/release/relay.exe
