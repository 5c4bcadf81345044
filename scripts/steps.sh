# Sourced by scripts/test and .ci/run. Each step runs even if an earlier one failed, so that one run shows all that is wrong.
# Steps may run in the background.
verdicts=$(mktemp)
trap 'rm "$verdicts"' EXIT

# Both are empty where the machine is too small to divide.
division=$(PYTHONPATH=scripts python3 -m testing.cores) || exit
read -r real_clock_cores other_cores <<<"$division"

# step NAME COMMAND...
step() {
    local name=$1 began=$SECONDS verdict=ok
    shift
    echo "== $name"
    "$@" || verdict=FAILED
    printf '== %-6s %5d s  %s\n' "$verdict" $((SECONDS - began)) "$name" | tee -a "$verdicts"
}

# A step that can only be repeated as a whole. The others name their failed tests themselves, in the same words.
whole_step() {
    step "$1" or_say_so "${@:2}"
}

or_say_so() {
    "$@" || { echo "== FAILED, to repeat:$(printf ' %q' "$@")" && return 1; }
}

# keep_to CORES: this shell, and all that it starts from now on.
keep_to() {
    local shell=$BASHPID
    taskset --pid --cpu-list "$1" "$shell" >/dev/null
}

finish() {
    wait
    echo && cat "$verdicts"
    ! grep -q '^== FAILED' "$verdicts"
    exit
}
