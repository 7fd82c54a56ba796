"""The result and status documents."""

import json
from typing import Any

from ._job_definitions import JobDefinitions
from ._values import restore_object


class Document(dict[str, Any]):
    """A dict whose items are also attributes."""

    def __getattr__(self, name: str) -> Any:
        if name not in self:
            raise AttributeError(f"the document has no field {name!r}, only {', '.join(self)}")
        return self[name]


def convert_json_object(members: dict[str, Any]) -> Any:
    name = next(iter(members), "")
    return restore_object(name[1:], members[name]) if name.startswith("$") else Document(members)


def convert_infinities(fields: dict[str, Any]) -> None:
    """A branch-and-bound prints an infinite value as a string."""
    for name in ("optimum", "value", "proven_bound", "gap"):
        if isinstance(fields.get(name), str):
            fields[name] = float(fields[name])
    for name in ("result", "incumbent", "solutions", "instances", "running"):
        for part in fields[name] if isinstance(fields.get(name), list) else [fields.get(name)]:
            if isinstance(part, dict):
                convert_infinities(part)


def parse_json(text: str | bytes) -> Any:
    return json.loads(text, object_hook=convert_json_object)


def parse_document(text: str | bytes, has_float_objective: bool, definitions: JobDefinitions) -> Document:
    document: Document = definitions.call_function(parse_json, text)
    if has_float_objective:
        convert_infinities(document)
    return document
