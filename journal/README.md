# Journal

One file for each key decision: the problem and how we knew, each option tried with its numbers,
why we chose as we did, what failed, and what we guessed wrong.
