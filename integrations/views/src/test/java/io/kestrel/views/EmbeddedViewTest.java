package io.kestrel.views;

import org.junit.jupiter.api.Nested;

class EmbeddedViewTest {
    @Nested
    class Delivery extends ViewDeliveryBehaviour {
        @Override
        TestDatabase newDatabase() {
            return TestDatabase.embedded();
        }
    }

    @Nested
    class Failure extends ViewFailureBehaviour {
        @Override
        TestDatabase newDatabase() {
            return TestDatabase.embedded();
        }
    }

    @Nested
    class Version extends ViewVersionBehaviour {
        @Override
        TestDatabase newDatabase() {
            return TestDatabase.embedded();
        }
    }
}
