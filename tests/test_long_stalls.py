"""An answer that is not streamed outlasts a stall behind a proxy that gives it a minute, as the tests' own sockets do."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import reference, until
from relay_chain import Client, RelayError


def test_a_stalled_answer_is_not_silent_for_a_minute_and_ends_whole_or_with_its_reason(swarm):
    swarm.serve("0..4")
    victim = swarm.serve("4..8", "--step-ms 100")
    patient, hasty = swarm.gateway(), swarm.gateway("--stall-timeout 48s")
    with ThreadPoolExecutor() as threads:
        answer = threads.submit(patient.post, prompt="a", max_tokens=600, seed=1, temperature=1)
        failure = threads.submit(Client(hasty.url).generate, "a", 600, temperature=1)
        until(lambda: all(gateway.metric("gateway_tokens_total") > 0 for gateway in [patient, hasty]))
        victim.kill()
        response = answer.result()
        assert (response.status, response.read(1)) == (200, b" ")
        with pytest.raises(RelayError) as error:
            failure.result()
        assert error.value.code == "no_holder"

    swarm.serve("4..8")
    assert json.load(response)["choices"][0]["token_ids"] == reference(b"a", 600, seed=1, temperature=1)["tokens"]
