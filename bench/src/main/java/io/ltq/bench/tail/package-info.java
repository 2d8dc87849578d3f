/** What the queries beyond a latency bound waited for, from the records of clients and pods. */
@NullMarked
package io.ltq.bench.tail;

import org.jspecify.annotations.NullMarked;
