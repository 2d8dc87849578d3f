# Larger nodes, more nodes and 20 million pods

## Questions
[The mesh](mesh.md) was chosen from a model, and [the idle cost](idle-cost.md) measured inside one process. Neither 240 nodes nor 4,000 queries a second fit on one machine. Sixty machines of 8 cores answer all three questions.

1. How many homepages a second do 60 nodes of 8 cores serve, and which thread limits them?
2. Do they serve 4,000 a second under `demand`, over 20 million pods?
3. What do 240 nodes of 2 cores serve on the same machines, and what does each use while idle?
