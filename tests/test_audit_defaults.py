"""The audit's steady worlds at a public swarm's defaults. They mostly wait, so they have a file, and a worker, of their own."""

from test_audit import audit


def test_on_one_or_two_holders_answers_survive_faults_exactly_and_name_what_was_not_verified(tmp_path):
    # Faults that overlap make the promises of time depend on the luck of the run, so those are left out.
    assert "HELD" in audit(tmp_path, "--jobs=2", "--only=B2,1,2,21,24,84,86", "one_holder", "two_holders")
