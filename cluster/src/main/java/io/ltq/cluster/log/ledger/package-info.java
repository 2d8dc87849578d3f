/** Writing and reading the logs of many queries in one shared ledger. */
@NullMarked
package io.ltq.cluster.log.ledger;

import org.jspecify.annotations.NullMarked;
