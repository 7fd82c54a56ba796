"""Usage: make_instances.py COUNT SECONDS. Prints heavy-tailed leaf counts for `timed-tree`.

Their work takes SECONDS in all.
"""

import random
import sys

LEAVES_PER_SECOND = 10_000

if __name__ == "__main__":
    generator = random.Random(6)
    weights = [generator.paretovariate(1) for _ in range(int(sys.argv[1]))]
    scale = float(sys.argv[2]) * LEAVES_PER_SECOND / sum(weights)
    print("\n".join(str(round(weight * scale)) for weight in weights))
