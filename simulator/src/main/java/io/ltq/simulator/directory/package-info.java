/** Pods whose documents are the files of a directory. */
@NullMarked
package io.ltq.simulator.directory;

import org.jspecify.annotations.NullMarked;
