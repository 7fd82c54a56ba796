"""The replacement of a module's variable whose value in the caller a node can neither compare nor get."""

import sys
from typing import Any, NoReturn

from ._errors import InputError

BINARY_OPERATORS = "add sub mul matmul truediv floordiv mod divmod pow lshift rshift and xor or".split()
# Python looks these up in the class, without a call of `__getattribute__`.
SPECIAL_METHODS = (
    *BINARY_OPERATORS,
    *(f"r{name}" for name in BINARY_OPERATORS),
    *"getattribute setattr delattr call getitem setitem delitem contains iter next len reversed".split(),
    *"enter exit bool int float complex index bytes repr str format fspath hash".split(),
    *"eq ne lt le gt ge neg pos abs invert round".split(),
)

refusals: list[str] = []  # They outlast the exceptions, which the user's code may catch.


def make_unavailable_value(refusal: InputError, own_value: Any) -> Any:
    """Any use of the result raises `refusal`. It holds `own_value`, whose finalizer could delete files."""

    def refuse_use(*_arguments: Any, **_keywords: Any) -> NoReturn:
        if sys._getframe(1).f_globals.get("__package__") != __package__:
            refusals.append(str(refusal))
        raise InputError(str(refusal))

    members = {f"__{name}__": refuse_use for name in SPECIAL_METHODS}
    return type("UnavailableValue", (), {**members, "__slots__": (), "own_values": lambda: own_value})()
