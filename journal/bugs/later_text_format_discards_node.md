# A text file of a later format made a node discard its data

It has the cause and the fix of [the flipped version bit](segment_version_bit_stops_node.md).
