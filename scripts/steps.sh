# Sourced by scripts/test and .ci/run. Each step runs even if an earlier one failed, so that one run shows all that is wrong.
verdicts=()
failed=0

# Whatever takes all cores beside scripts/test holds a lock on this, and the tests on real clocks wait until it ends.
busy="${CARGO_TARGET_DIR:-target}/busy.lock"
mkdir -p "$(dirname "$busy")"

# step NAME COMMAND...
step() {
    local name=$1 began=$SECONDS verdict=ok
    shift
    echo "== $name"
    "$@" || { verdict=FAILED failed=1; }
    verdicts+=("$(printf '== %-6s %5d s  %s' "$verdict" $((SECONDS - began)) "$name")")
}

finish() {
    printf '%s\n' "" "${verdicts[@]}"
    exit "$failed"
}
