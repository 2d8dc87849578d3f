# The data plane

## Question for 60 machines
One machine shows neither the cost of 59 peers' packets and wake-ups, nor sessions so many that each is cold whenever an owner touches it. With paced
loops and batched handoffs: how many of 400 homepages a second do 60 machines of 4 cores serve, and where does a node's time go?
