package io.ltq.simulator.world;

/**
 * A post that a user added to their timeline while the simulator ran.
 *
 * @param index its index in the timeline, after the generated posts
 * @param epochMillis from when requests find it, by the clock of its pod's process
 */
public record AddedPost(int pod, int index, long epochMillis) {}
