# A tag such as v0.2.0 runs all of CI, and attaches what that built and tested to a draft release.
name: Release

on:
  push:
    tags: ["v*"]

permissions:
  contents: read

jobs:
  ci:
    uses: ./.github/workflows/ci.yml

  draft:
    needs: ci
    runs-on: ubuntu-24.04
    permissions:
      contents: write
    steps:
      - uses: actions/checkout@v4
      - uses: actions/download-artifact@v4
        with:
          path: dist
          merge-multiple: true
      - name: The tag must name the version that was built
        run: ls "dist/relay-${GITHUB_REF_NAME#v}-x86_64-linux.tar.gz"
      - run: (cd dist && sha256sum * > SHA256SUMS)
      - name: Take the notes from the changelog's first section
        run: awk '/^## /{section++; next} section == 1' CHANGELOG.md > notes.md
      - run: gh release create "$GITHUB_REF_NAME" dist/* --draft --verify-tag --notes-file notes.md
        env:
          GH_TOKEN: ${{ github.token }}
