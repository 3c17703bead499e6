# Copysets

Each worker is in four sets of three, so it has about eight partners. Fewer would lose data less often,
but a dead worker's maps are redone by its partners, on the critical path of a late loss.

A layout is an order of the workers by a hash of their ids, cut into sets whose labels differ. Cutting
one long order would reshuffle every set after a worker that joins or leaves. Taking each worker's two
successors would be stable, but makes three times as many sets. So the cutting starts afresh at about
every fiftieth worker, chosen by the same hash. At 800 workers that gives under 1,250 sets, and one
departure changes under a twelfth of them on average; the tests hold it to both.

Workers left over at the end of a stretch first borrowed partners. With four workers, that put 15, 7,
12 and 14 copies on them. Now they widen a set into a ring, in which everyone has the same load. With
fewer than eight labels there are no fresh starts, since a stretch would seldom have as many of each.
