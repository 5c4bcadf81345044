"""Draws schemas and values, and writes each value in the usual ways. `json` and `jsonschema` say what each text means.

The grammar's tests read the cases from CASES, so that they need no Python. To try others:

    python3 tests/spellings.py SEED COUNT > /tmp/cases && SPELLINGS=/tmp/cases cargo test -p relay-chat --lib spellings
"""

import json
import random
import sys
from decimal import Decimal
from pathlib import Path

from jsonschema import Draft202012Validator

CASES = Path(__file__).parent.parent / "crates/chat/src/grammar/tests/spellings.jsonl"
SEED, COUNT = 1, 150
NUMBERS = [0, 1, -1, 2, 7, 10, 12, 99, 100, 1500, -250, 2500000, 0.5, -0.5, 0.25, 0.1, 0.3, 2.5, 12.5, 99.9, 2.5e-05, -1e-07, 6.02e12]
STRINGS = ["", "a", "7", "1.5", "true", "[1]", "{a}", '"a"', "all", "a/b", "Zürich", "東京", "🐟", "a\nb", " <b>&", "C:\\x", "\x7f\x01", "x-1"]
KEYS = ["a", "ab", "b", "x-1", "x-2", "größe", "a/b", "🐟"]
PATTERNS = ["^[a-z/]+$", "ü|🐟", "^x-", "^[^0-9]*$", "^[A-Z][a-zà-ÿ]+$", "[0-9]$", "^(a|all|東京)$", "^[🐀-🙏]$"]


class Draw(random.Random):
    def some(self, **keywords):
        return {keyword: value for keyword, value in keywords.items() if self.random() < 0.35}

    def schema(self, depth):
        kind = self.choice(["number", "number", "string", "word", "enum"] + ["object", "object", "array", "union", "union", "ref"] * (depth > 0))
        if kind == "number":
            low, high = sorted(self.sample(NUMBERS, 2))
            bounds = {self.choice(["minimum", "exclusiveMinimum"]): low, self.choice(["maximum", "exclusiveMaximum"]): high}
            steps = self.some(multipleOf=self.choice([0.25, 0.5, 2, 3, 5, 10, 100]))
            return {"type": self.choice(["number", "number", "integer"])} | self.some(**bounds) | self.some(**bounds) | steps
        if kind == "string":
            return {"type": "string"} | self.some(minLength=self.randint(0, 2), maxLength=self.randint(2, 6), pattern=self.choice(PATTERNS))
        if kind == "word":
            return self.choice([{}, {"type": "boolean"}, {"type": self.sample(["string", "integer", "boolean", "null", "array"], 2)}])
        if kind == "enum":
            return self.choice([{"const": self.any(2)}, {"enum": [self.any(2) for _ in range(3)]}])
        if kind == "array":
            more = self.some(minItems=1, maxItems=2, prefixItems=[self.schema(depth - 1)])
            return {"type": "array", "items": self.schema(depth - 1)} | more
        if kind == "union":
            return {"anyOf": [self.schema(depth - 1) for _ in range(self.randint(2, 3))]}
        return {"$ref": "#/$defs/it"} if kind == "ref" else self.object(depth)

    def object(self, depth):
        keys, inner = self.sample(KEYS, self.randint(0, 3)), lambda: self.schema(depth - 1)
        return {
            "type": "object",
            "properties": {key: inner() for key in keys},
            "required": [key for key in keys if self.random() < 0.5],
            "additionalProperties": self.choice([False, False, True, inner()]),
        } | self.some(patternProperties={"^x-": inner()}, **self.some(minProperties=1, maxProperties=3))

    def root(self):
        definitions = {"it": self.schema(0), "all": self.object(2)}
        way = self.choice([0, 0, 0, 1, 2, 3])
        if way == 0:
            return definitions.pop("all") | {"$defs": definitions}
        both = [{"$ref": "#/$defs/all"}, self.object(1)]
        return {"type": "object", "$defs": definitions} | [both[0], {"allOf": both}, {"anyOf": both}][way - 1]

    def any(self, depth):
        kind = self.randrange(5 if depth else 3)
        if kind < 3:
            return self.choice([NUMBERS, STRINGS, [None, True, False]][kind])
        members = {key: self.any(depth - 1) for key in self.sample(KEYS, self.randint(0, 2))}
        return members if kind == 3 else list(members.values())

    def value(self, schema, validator):
        """One that mostly follows `schema`."""
        for _ in range(20):
            value = self.guess(schema if isinstance(schema, dict) else {}, validator)
            if self.random() < 0.03 or validator.evolve(schema=schema).is_valid(value):
                break
        return value

    def guess(self, schema, validator):
        if "$ref" in schema:
            return self.guess(validator.schema["$defs"][schema["$ref"].split("/")[-1]], validator)
        if ways := schema.get("anyOf") or schema.get("allOf"):
            return self.guess(self.choice(ways), validator)
        if "enum" in schema or "const" in schema:
            return self.choice([*schema.get("enum", [schema.get("const")]), self.any(1)])
        if schema.get("type") == "object":
            keys = [key for key in KEYS if self.random() < (0.85 if key in schema["properties"] else 0.12)]
            patterned = lambda key: schema.get("patternProperties", {}).get("^" + key[:2], schema["additionalProperties"])
            return {key: self.value(schema["properties"].get(key, patterned(key)), validator) for key in keys}
        if schema.get("type") == "array":
            return [self.value(item, validator) for item in (schema.get("prefixItems", []) + [schema["items"]] * 3)[: self.randint(0, 3)]]
        return self.choice({"string": STRINGS, "number": NUMBERS, "integer": NUMBERS}.get(str(schema.get("type")), [self.any(1)]))

    def spell(self, value):
        """As some encoder would, with the keys in any order."""
        numbers = []

        def prepared(value):
            if isinstance(value, dict):
                return {key: prepared(value[key]) for key in self.sample(list(value), len(value))}
            if isinstance(value, list):
                return [prepared(item) for item in value]
            if type(value) not in (int, float):
                return value
            exact = Decimal(repr(value)).normalize()
            numbers.append(self.choice([repr(value), repr(float(value)), f"{exact:f}", f"{exact:e}", f"{value:E}", exact.to_eng_string()]))
            return f"@{len(numbers) - 1}"

        layout = self.choice([{}, {"separators": (",", ":")}, {"indent": 2}, {"indent": "\t"}, {"indent": 4, "separators": (",", " : ")}])
        text = json.dumps(prepared(value), ensure_ascii=self.random() < 0.5, **layout)
        for index, number in enumerate(numbers):
            text = text.replace(f'"@{index}"', number)
        text = text.translate(str.maketrans(self.choice([{}, {"/": "\\/"}, {"<": "\\u003C", "&": "\\u0026"}, {"\n": "\r\n"}])))
        assert json.loads(text) == value
        return text

    def in_tags(self, value, validator):
        """Each key and text, and whether that is a string. `None` if the texts could as well be other arguments that are valid."""
        readings = [{}]
        for key, item in value.items():
            other = [json.dumps(item)] if not isinstance(item, str) else [json.loads(item)] if item in ["7", "1.5", "true", "[1]"] else []
            # Where both are valid, JSON wins.
            other *= isinstance(item, str) or not validator.is_valid(value)
            readings = [reading | {key: way} for reading in readings for way in [item, *other]]
        if any(map(validator.is_valid, readings[1:])):
            return None
        spell = self.spell if validator.is_valid(value) else json.dumps
        return [[key, item if isinstance(item, str) else spell(item), isinstance(item, str)] for key, item in self.sample(list(value.items()), len(value))]


def cases(seed, count):
    draw, lines = Draw(seed), []
    while len(lines) < count:
        validator = Draft202012Validator(schema := draw.root())
        guesses = [draw.value(schema, validator) for _ in range(3)] + [draw.guess(schema, validator) for _ in range(3)]
        values = list({json.dumps(value): value for value in guesses}.values())
        if any(map(validator.is_valid, values)):
            each = [{"value": it, "is_valid": validator.is_valid(it), "json": draw.spell(it), "tags": draw.in_tags(it, validator)} for it in values]
            lines.append(json.dumps({"schema": schema, "values": each}, separators=(",", ":")) + "\n")
    return "".join(lines)


if __name__ == "__main__":
    sys.stdout.write(cases(*map(int, sys.argv[1:] or [SEED, COUNT])))
