package io.kestrel.suite;

import java.util.Set;

record TestClass(MavenModule module, String name, Set<Trait> traits) {
    enum Trait {
        /** Some of its tests are tagged as slow. */
        SLOW,
        /** Some of its tests are not. */
        QUICK,
        /** Its tests may run side by side. */
        CONCURRENT,
        /** It must not share its cores. */
        ISOLATED
    }

    boolean is(Trait trait) {
        return traits.contains(trait);
    }

    String simpleName() {
        return name.substring(name.lastIndexOf('.') + 1);
    }

    /** Unlike the name, it is unique: two modules may run the same class. */
    String id() {
        return module.name() + " " + name;
    }
}
