# A hub displaces the links that it shares with a friend

Found by an independent test of answers, run by a model. Scripts: `answers-hub-displaces-shared-link`.

## Symptom
A friend's three links were skipped if a hub that answered earlier had them too.

## Cause
The frontier knew only a URL's first supplier.

## Fix
A queued link moves to a further supplier in a lower tier, with the documents that are found below it. The move counts toward that supplier,
so a second hub with the same links is still a hub.

## Cost
Four more bytes per queued link. A link that was already requested through the hub stays in the hub's tier.

## Test
`TraversalBudgetTest.hubDoesNotDisplaceLinksThatItSharesWithSlowFriend`.
