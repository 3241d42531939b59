package io.kestrel.views;

class EmbeddedViewTest extends ViewBehaviour {
    @Override
    TestDatabase newDatabase() {
        return TestDatabase.embedded();
    }
}
