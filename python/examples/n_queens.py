import lifeline


class Queens(lifeline.Search):
    def __init__(self, size: int) -> None:
        self.size = size

    def make_root(self) -> tuple[int, int, int]:
        return (1 << self.size) - 1, 0, 0

    def execute(self, task: tuple[int, int, int], context: lifeline.Context) -> None:
        columns, left, right = task
        if not columns:
            context.add(1)
        safe = columns & ~(left | right)
        while safe:
            queen = safe & -safe
            safe ^= queen
            context.spawn((columns ^ queen, (left | queen) << 1, (right | queen) >> 1))


if __name__ == "__main__":
    print(lifeline.run(Queens(12), workers=4).result)
