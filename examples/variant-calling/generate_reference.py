"""Prints a seeded random reference genome in FASTA format. The argument is its length in bases."""

import random
import sys

LINE_LENGTH = 60

bases = "".join(random.Random(1).choices("ACGT", k=int(sys.argv[1])))
print(">chr1")
for offset in range(0, len(bases), LINE_LENGTH):
    print(bases[offset : offset + LINE_LENGTH])
