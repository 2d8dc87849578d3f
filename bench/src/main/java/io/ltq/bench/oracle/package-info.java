/** Reference answers and reachable sets over parsed documents. It knows neither the engine nor the simulator. */
@NullMarked
package io.ltq.bench.oracle;

import org.jspecify.annotations.NullMarked;
