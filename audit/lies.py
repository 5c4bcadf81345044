"""Makes a peer compute wrongly. No flag does that, so the audit overwrites a weight in its own peer's memory."""

import contextlib
import json
import pathlib
import struct
import subprocess


class Weights:
    """A seeded model's, as `relay export` writes them."""

    def __init__(self, relay, model, folder):
        subprocess.run([relay, "export", "--quiet", f"--model={model}", folder], check=True)
        self.file = pathlib.Path(folder, "model.safetensors").read_bytes()

    def norm(self, block):
        """The first 16 bytes of a tensor that peers keep as it is."""
        (size,) = struct.unpack_from("<Q", self.file)
        tensor = json.loads(self.file[8 : 8 + size])[f"model.layers.{block}.input_layernorm.weight"]
        return self.file[8 + size + tensor["data_offsets"][0] :][:16]

    def corrupt(self, pid, block, factor):
        """Multiplies one weight of that block in that process. Returns what puts it right again."""
        right = self.norm(block)
        places = list(find_in_memory(pid, right))
        write_to_memory(pid, places, struct.pack("<f", struct.unpack_from("<f", right)[0] * factor))
        return lambda: write_to_memory(pid, places, right)


def find_in_memory(pid, wanted):
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for mapping in pathlib.Path(f"/proc/{pid}/maps").read_text().splitlines():
            addresses, permissions = mapping.split()[:2]
            start, end = (int(address, 16) for address in addresses.split("-"))
            if permissions.startswith("rw"):
                memory.seek(start)
                # The peer runs on, and may have unmapped this since. Its weights stay.
                with contextlib.suppress(OSError):
                    if (offset := memory.read(end - start).find(wanted)) >= 0:
                        yield start + offset


def write_to_memory(pid, places, content):
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for place in places:
            memory.seek(place)
            memory.write(content)
