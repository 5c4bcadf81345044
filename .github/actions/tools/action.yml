name: Tools
description: Installs Rust, Python and system packages

inputs:
  packages:
    description: Names for apt-get
    default: ""

runs:
  using: composite
  steps:
    - uses: actions/setup-python@v5
      with:
        python-version: "3.11"
    - run: rustup default 1.95
      shell: bash
    - uses: Swatinem/rust-cache@v2
    - if: inputs.packages != ''
      run: sudo apt-get update -qq && sudo apt-get install -y -qq --no-install-recommends ${{ inputs.packages }}
      shell: bash
