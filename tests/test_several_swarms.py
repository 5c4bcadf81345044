"""One gateway in front of two swarms."""

import json
import subprocess

import openai
import pytest
from harness import MODEL, Swarm, proof, reference, request, run, scrape
from relay_chain import Client, usage

OTHER = "seeded:4"


def test_a_request_goes_to_the_swarm_whose_model_it_names_and_outlives_a_peer_there(swarm):
    swarm.serve("0..8")
    with Swarm(OTHER) as other:
        victim = other.serve("0..4", "--step-ms 20")
        gateway = swarm.gateway(f"--also {other.join} --api-key k --model-alias usual")
        client = gateway.openai.with_options(api_key="k")
        ask = lambda model, **more: client.completions.create(model=model, prompt=[1], max_tokens=99, temperature=0, **more)
        call = lambda path, body=None: json.load(request(gateway.url + path, "POST" if body else "GET", body, {"x-api-key": "k"}))

        stream = ask(OTHER, stream=True)
        victim.kill()
        stand_in = other.serve("0..4")
        choices = [chunk.choices[0] for chunk in stream]
        assert scrape(stand_in.metrics)["relay_peer_block_positions_total"] >= 4 * 99, "it must have met the fault"
        assert {"tokens": [token for it in choices for token in it.token_ids], "digest": choices[-1].digest} == reference([1], 99, OTHER)
        for name in [MODEL, "usual", ""]:
            assert proof(ask(name).choices[0]) == reference([1], 99)
        with pytest.raises(openai.NotFoundError):
            ask("neither")
        assert usage(Client(gateway.url, "k"))["#1"].tokens == 4 * 99

        assert [model.id for model in client.models.list()] == [model["name"] for model in call("/api/tags")["models"]] == [MODEL, OTHER]
        assert client.models.retrieve(OTHER).id == Client(f"{gateway.url}/swarms/2", "k").model["id"] == call("/swarms/2/swarm")["model"]["name"] == OTHER
        assert call("/api/show", {"model": f"{OTHER}:latest"})["model_info"]["relay.block_count"] == 4
        assert call("/v1/messages", {"model": OTHER})["type"] == "error"
        stored = client.responses.create(model=OTHER, input="Hi", max_output_tokens=2)
        assert client.responses.retrieve(stored.id).model == OTHER

        assert request(f"{gateway.url}/swarms/2/").status == 200
        assert request(f"{gateway.url}/swarms/2/metrics").status == 401
        for path in ["/v1/completions", "/swarms/2/v1/completions"]:
            assert request(gateway.url + path, "POST", {"model": OTHER, "prompt": "a"}).status == 401


def test_two_swarms_with_one_name_are_refused(swarm):
    swarm.serve("0..8")
    with pytest.raises(subprocess.CalledProcessError) as refused:
        run("gateway", "--join", swarm.join, "--also", swarm.join, "--http", "127.0.0.1:0")
    assert refused.value.returncode == 2 and b"two of the swarms" in refused.value.stderr
