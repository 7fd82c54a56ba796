"""The unit of which scripts are composed."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Fragment:
    """Source text, in which `$K` is a number that an edit changes, and `$M.` qualifies a defined name.

    `definitions` go into the script or a module, `statements` run in the script before it creates the search,
    and `attributes` in the search's `__init__`. Each catalog says what `body` is.
    """

    body: str
    definitions: str = ""
    attributes: str = ""
    statements: str = ""
    # Keyword arguments of `run`, with a trailing comma.
    options: str = ""
    # The text of `parameter.txt` in the working directory.
    data_file: str = ""
    # The manual permits a refusal, whose message must match this regular expression.
    refusal: str = ""
    # Two runs of the unchanged script may have different inputs, so the second may be refused.
    is_repeatable: bool = True
    # The definitions must be in a module, or at least at the top level of the script.
    needs_module: bool = False
    needs_top_level: bool = False
